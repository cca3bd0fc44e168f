# N252: a request whose command was interrupted, and which a reorg then dropped, was charged beside its repeat

## How it showed

An internal review of the clients ended `force pay`, `transfer` and `deposit` with Ctrl-C or SIGKILL, after a block had the request and before the answer. A reorg dropped it, and the rider repeated it
from the same wallet. The repeat got a new nonce, the payee sent the public bytes again, and 40.00 was charged for 20.00.

## Cause

Only a request that the wallet had seen in a block counted as dropped when no block held it. And only forced requests were noted as `offered`, so an interrupted transfer or deposit was never looked for.

## Fix

Every request for the base chain is noted as `offered` before its bytes leave the wallet, with the fork number of the tip. If no block holds it, and the tip has another number, it is retracted: a repeat stops ([N270](N270-two-commands-passed-for-two-payments-after-a-reorg.md)) until it is told to take its nonce, and other requests go on.

Not being found is not enough by itself. That is also how the request of a command looks that runs at the same time, and the two would collide.

The pages have no such gap: they send a request in doubt again until it has an answer.

## Cost

The outbox gains `offered_on`, within version 2. `send` of a transfer or deposit from elsewhere writes the outbox once more.
The wallet cannot tell which reorg dropped what. So of two deliberate requests to one payee, with any reorg between the signing of the first and its block, the second must be run again.

## Tests

`TestWhatAReorgDroppedUnseenIsNotChargedBesideItsRepeat` and `TestWithNoReorgARequestThatIsNotYetSentKeepsItsNonce` in `test`.
