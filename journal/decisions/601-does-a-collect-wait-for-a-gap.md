# 601: Does a collect wait for a gap?

**This still holds.**

Decision 513 had every tap wait that would make a window forget a wide gap, for up to 36 hours. Tried as a new user would, a shop that refunded 90 sales got `busy` from the 78th on, and then for a payment of one cent too.
Each refund and each bill has a random order, and so leaves a wide gap. The same stopped an office at its 65th refund, and anyone who emptied an account with many gaps.

| Option | |
| --- | --- |
| Wait a minute, as a busy sender does | What may lie in a wide gap is a ticket at a gate with no signal, and a minute does not bring that. It would only be slow |
| Let refunds through | Bills stop her just the same |
| Wait only for payments to listed payees | A gate's collect would wait. That leaves a certain fare unpaid, to save one that may not exist |
| Remember which accounts have been admitted | State for each account that no chain holds, and a first ticket can be held offline too |
| **Only an admit waits** | Chosen |

A rider's admits stop with 8 gaps free, so up to 8 fares that offline gates hold are always collected. Her own bills can use those up. Beyond that a collect closes her oldest orders, and she owes any fare that was there.
No rule can avoid both: a window is bounded, so it must refuse the new order or forget an old one.

Her 57th ride in 36 hours still waits, if she draws afresh for each and has under 1.00 left. Each 1.00 adds a ride.

`TestNoBillOrRefundWaitsForAGapBetweenDraws` has the bound.

## The sender who runs dry, on real processes

With the default gap bond, she sent 3,000 collects a second for 20 s through 64 gates and two gateways, and was topped up for half of them. Each was run once, on a busy machine.

| Beside 2,000 taps a second of others | Her verdicts | The others' p50 and p99 |
| --- | --- | --- |
| Nobody | | 3.2 and 21.4 ms |
| She runs dry | 30,000 confirmed, 29,993 declined, 4 `nonce_used` | 4.7 and 22.2 ms |
| She sends 6,000 a second, and holds under 20.00 | 119,997 confirmed, which is all | 3.5 and 11.4 ms |

Those four were overtaken by 64 of her own declines, and forgotten, as decision 513 allows. They are never charged. To save them the rules would have to forget a declined order before an untried one.

A gate took one rider's `busy` for an overload, and shrank its window for all. It now does that only for a `busy` that is not hers alone.
