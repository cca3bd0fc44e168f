# S1: a payment was refused as expired, and charged

## How it showed

An internal review of a cluster's record found it. A payment that waited in the queue, or that one reorg put there, was told `expired` and then paid.

## Cause

The sequencer judged expiry by the tip. The queue goes by the entry's height, and runs 64 blocks later. The simulation and the random histories excused it.

## Fix

[Decision 320](../decisions/320-when-a-refusal-may-be-told.md). The wallet believes a base node's `expired` only once the settled clock has passed the expiry with the nonce unused. An expired request now has no verdict for 64 to about 130 blocks.

## Tests

`TestARequestIsCalledExpiredOnlyIfNothingCanPayIt`. The simulation, `TestRandomHistoriesOfOrders` and `promisecheck` no longer excuse it.

## The office's part

The office made a debt of a fare once the tip had passed its expiry, though it might be in the queue. It now waits for the final clock, so such a debt comes about 130 blocks later, and not while the clock stands still. `TestAFareIsNoDebtWhileItCanStillRun` shows it.

## In TypeScript

`Wallet` and `Transfers` passed on a base node's `expired`, which goes by the tip. Both now ask `isVerdictOfBase`, and keep the request in doubt until no fork can take it. A top-up that has expired no longer waits for the rollup's clock, which stands still with no operator. `web/test/expiry.test.ts` shows it.
