# V2: a restore hides money under way

Open. No fix has been tried.

## How it showed

An internal review restored a wallet during a top-up. The pages showed $0.00 and advised a top-up, which was charged too. A queued withdrawal was hidden in the same way, as was money sent later to a first phone that had held none.

## Cause

The wallet counts only this browser's own requests, and `findPhones` reads no queued money and leaves out an unused first phone.

## Tests

A marked test in `web/test/whereabouts.test.ts` shows the top-up.
