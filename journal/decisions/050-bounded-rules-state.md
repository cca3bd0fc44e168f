# 050: Which state can the rules forget?

**This still holds.**

## The problem

One cent, sent round in full lanes, ran a base node out of memory in 8 minutes, and honest top-ups would have in a month. The rules held five things that only ever grew.

| | Why the rules had it | Now |
| --- | --- | --- |
| Every request's ID | To refuse a forced request twice, and to repeat first answers | No rule has any. The chain remembers 64 blocks, and an index on disk the rest |
| The burn log and its tree | To prove burns | The state has the frontier, 2 KiB. Whoever proves keeps the log on disk |
| Every burn root | So that no proof went stale | Those of the last 43,200 blocks |
| Every payout | As the nullifier | A bit for each burn, on disk; heights and tags are in the index |
| Up to 1,024 nonce gaps an account | For requests that come out of order | 8, and one more for each gap bond of its balance |

## IDs

The design kept an ID in the rules until its entry was settled. Under a flood with no operator that is 8 million entries, in two maps. But a request that is queued twice does no harm
that its nonce does not stop. The only harm is that a failed one could be forced again until a top-up paid it, and base nodes, which do not lie, can decline that by policy.
So `already_queued` is no longer a rule, and the check can run on any core before the transaction is replicated.

## Burn roots

Any old root could be recomputed from the log on disk. But then a rule would read a store that a new node fills from its peers, and Apply would wait for them. A claim is instead good for a day, and
a stale one is proved again with one call. The burn never expires.

## Nullifiers

These cannot be forgotten. A low-water mark fails, since nobody has to claim a dust burn. A counter for each account would force claims into order, and a burn to a key with no account has nowhere to
keep one. So they stay, as one bit each behind an interface, and travel in the snapshot. That keeps the replicated machine whole without any peer.

## Nonce gaps

655,360 accounts with full windows would be 10.7 GB.

| | Why not |
| --- | --- |
| 8 for everyone | A bank that sends 1,000 deposits through a shuffling reorg needs the width |
| One budget for the whole chain | A stranger could use it up, and narrow everyone else's window |
| On disk | They are on the tap's path, and in every snapshot and checkpoint |
| Backed by balance | Chosen |

A window is narrowed whenever its balance falls, so the money cannot be moved on to back another. At 1.00 a gap, an attacker needs a million dollars for 16 MB.
