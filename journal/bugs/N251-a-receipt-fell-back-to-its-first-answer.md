# N251: a receipt that stayed open fell back to its first answer

## How it showed

An internal review of the fix for N93 left a receipt open. One that had said "Not sent" and was then confirmed said "Not sent" again once it was final and ten other payments had come. The rider repeated it as it advised, and paid twice.
One that was disputed said "Confirmed" again, once another payment had taken its nonce.

## Cause

A receipt showed the list's word on its request, and the first answer whenever the list did not have it.

## Fix

It keeps the last that the list said, if that was final. Otherwise it says that the request is no longer listed, and claims nothing.

## Cost

None.

## Tests

Both of `web/test/receipt.test.ts`.
