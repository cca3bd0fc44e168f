# 522. How does the bench play version 5?

**This still holds.**

A workload with a `float` starts on version 5. Three things in the bench assumed otherwise.

**An account that a deposit opens** had plain nonces, because rows are signed before the clock starts, and the opening closes every order below a height that is not known then. Version 5 takes no plain nonce at a gate.

| Option | |
| --- | --- |
| Guess the height from the row's time | An order must lie within 64 blocks, and a cluster's start, a cue or a fast-forward moves the chain by more |
| Sign every row as it is sent | That puts signing on the timed path |
| Sign only such an account's rows as they are sent | Chosen. Another load generator learns the height from the chain |

**The float** has a slot of its own, after the open accounts, since that is its index in every genesis. It is left out of `balances.csv`, whose accounts are numbers, and is in the report.

**No fault cut only the operator from the base chain,** which is when guarantees matter. `sever` is a second switch, on a process's connections to base nodes. Pausing the base nodes would not do, since riders must go on exiting.
The outage drills use it for their riders who tap and then exit. Left to the timing of the kill, such a tap might have been posted, and the drill would have proved nothing.

**First runs,** on a shared machine, so no speed was judged. In 149,951 taps at 5,000 a second, with declines, repeats and one sender of 750 a second who kept running dry, every tap had a verdict.
When 3,000 riders queued all their money and tapped through a cut of 200 blocks and six reorgs of 40, all 14,881 guaranteed taps paid their payees, 12,506 of them from the float.
