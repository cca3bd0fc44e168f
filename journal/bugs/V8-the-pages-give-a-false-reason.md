# V8: the pages gave a false reason

**Found by** an internal review of the pages.

| It showed | Cause | Fix |
| --- | --- | --- |
| "Your place is kept", and a reorg dropped the exit | It was said as soon as the exit was queued | It is said once that block is 40 deep |
| "Nothing yet" after twelve declines | Ten receipts were read, and the failed ones then dropped | It reads on until it has ten rows |
| "The network is down" during a first top-up | The gate fell through to `no_pass`, and the wallet spoke only of her balance | Both name the top-up. The gate's part came with G3 |
| A low balance was blamed for a code that had opened two gates; rides had the time of their batch; "Have a good ride" to a rider who was kept out | The phone knew only what the chain does | [It asks the office](../decisions/357-how-a-phone-learns-of-its-fares.md). In an outage it also says that a code is for one ride |
| A paid fare was shown as a good code, with no way on | Only the latest try was asked about | Every try is, and the screen says what to do |

**Tests.** `whereabouts.test.ts` and `fares.test.ts`, in `web/test`. The marked test of the exit once passed without the fix, so it now checks the block's depth too.
