# N251: a receipt that stayed open fell back to its first answer

## How it showed

An internal review of the fix for N93 left a receipt open. One that had said "Not sent" and was then confirmed said "Not sent" again once it was final and ten other payments had come. The rider repeated it as it advised, and paid twice.
One that was disputed said "Confirmed" again, once another payment had taken its nonce.

A later internal review of the clients found that the first fix missed a tab that was hidden before the first answer came. The payment was sent again from another tab and became final, and the first tab said "Not sent" for good.

## Cause

A receipt showed the list's word on its request, and the first answer whenever the list did not have it. So did the receipt for base money.
The first fix knew that a request had left the list only if it had seen it there, and a hidden tab reads no list.

## Fix

It keeps the last that the list said, if that was final. Otherwise it says that the request is no longer listed, and claims nothing.
A request that is in neither the list nor the outbox has left, whether or not this tab ever listed it. The receipt for base money follows the same rule.

## Cost

None.

## Tests

All of `web/test/receipt.test.ts`.
