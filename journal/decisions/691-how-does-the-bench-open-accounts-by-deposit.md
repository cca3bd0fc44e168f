# 691: How does the bench open its accounts by deposit?

**This still holds.**

Every figure had its accounts in the genesis, which hid what an opening costs: stalls of seconds, and over twice the memory.

| Option | |
| --- | --- |
| A `deposit` row for each account | It works today, but each takes 240 bytes of the load generator, its fares must be signed as they are sent, and the clock runs meanwhile |
| Write the nodes' snapshots directly | It would be the quickest. But it needs code for each role's private format, and would show nothing of the openings themselves |
| **Real deposits from one funder, before the clock starts, in blocks that are made early** | The nodes do all that they would in life, and the audit checks every opening |

A deposit closes its account's orders below its own height plus 64, so fares can be signed only afterwards. A hot sender pays through every load generator, and all must count on from the same order.
So each finds the block of the last deposit by a binary search of the headers, and nothing has to be passed between them.

The audit takes the funder's signatures on trust, as it does another load generator's. Checking them one by one would take longer than the rest.

**The accounts have no past.** Two gaps each would take two more fares for every account, at the chain's own pace. So a real account costs some bytes more than these do.

## How fast it is

On five base nodes, with a machine each:

| | Accounts a second |
| --- | --- |
| Calls of 4,096, one after another, to one node | 20,000 |
| Calls of 2,048, side by side, to all five | 37,000 |

Each was one run. Posting the next block's while the last is made came afterwards, and has not been timed. About 10 µs of each deposit is serial in a base node, so the limit is near 95,000, or 35 minutes for 200 million.
