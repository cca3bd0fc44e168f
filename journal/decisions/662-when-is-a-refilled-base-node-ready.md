# 662: When is a refilled base node ready?

**This still holds.**

Ready meant that the node had every block, receipt and index entry since the genesis. At a country's rate a year of those takes 46 hours to copy, and no fetcher can make that two minutes (D14).
Meanwhile the node served fares and exits, while its health check told load balancers and people that it could not.

The word had two jobs: "send callers here" and "the next disk may be emptied". They are now apart.

| | Says | Where |
| --- | --- | --- |
| Ready | It has the state, can prove every burn, has linked its own old blocks to the group's by their headers, and has the last day's blocks | `not_ready` is empty, `/healthz`, `kestrel_node_ready` |
| Whole | It has everything | `refilling` is empty |

**The danger is a person or a script that empties one disk after another** as each turns ready, and so loses the past. So `status` and `members list` never call such a node ready, `status --check` says degraded,
and `members remove` wants a member that is whole. The changelog has the step for scripts that read `/healthz`.

**Not all headers.** The plan had a ready node hold every header. A year has 15.8 million, which is an hour of round trips at 30 ms, so the wait would still grow with age. No exit or fare reads an old header.

**The index and the receipts count only on a chain's first day.** The index is built from the oldest block up. If it counted for the last day alone, a ready node would turn unready again as it got there.
Until it is built, a ready node answers `unavailable` to what needs it, and clients go to the next node.

**What still grows:** the burn log, at 85 bytes a burn, and the headers that a node with an old disk has missed.

The marked test only multiplied a year's blocks by a round trip. In its place, `TestANodeIsReadyWithADayOfBlocksAndReportsTheRestApart` lets no older block be had at all until the node is ready,
and shows that it is not ready while one block of the day is withheld. It found a bug in the first draft. No refill of a real day's 60 GB was timed.
