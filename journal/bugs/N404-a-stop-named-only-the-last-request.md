# N404: a stop named only the last of the requests that may have been charged

## How it showed

An internal review of [N403](N403-a-stop-named-only-another-payee.md)'s fix had a withdrawal to another key and a payment charged late, and then took the gateways and followers down.
The withdrawal's repeat was stopped by a message that named only the payment. Run again, it paid twice.

## Cause

When nobody could show which had been charged, the warning named the last, and the wallet let go of them all.

## Fix

It names each of them, but for one whose nonce is shown to have been used by another that it names.

## Cost

A longer message.

## Tests

`TestAStopNamesEveryRequestThatItLetsGoOf`, in `test`.
