# 325: How does a caller learn what became of an order?

**This has been replaced.** Followers answer `GetOrder`, and base nodes prove it ([520](520-who-is-believed-about-an-order.md)).

Each caller searched for itself, and took what it did not find for what did not happen (W2, R1, R2).

In `internal/fate` each node gives evidence: payments, a range of blocks with none, or nothing. An order is unpaid only if those ranges cover every block in which it could have run.
So a base node's window and a pruned follower can answer together, and a search that is cut off covers only what it read.

A result with an error beside it was rejected without being built: `err == nil && closed` was one of the bugs. The answer opens only to a caller who handles all three cases.
`Request.FirstTap` looked like the lower bound, but does not hold for the queue. A try is bounded by its order's height, and a plain nonce by nothing.
