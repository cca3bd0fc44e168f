# 176: When does one ride end and the next begin, on a phone that hears nothing?

**This still holds.**

**The problem.** A QR code carries no answer. With no signal the phone cannot tell "opened", "refused" and "only glanced at" apart. Even with one, `not_found` may mean that a bus holds the fare.
The wallet must show a code as it opens, one ride must be one order, and two rides must never share one. These options were argued, and only the last was built.

| A new order | For | Against |
| --- | --- | --- |
| At each renewal | No state | A slow gate reads two codes, and charges twice |
| Once the last is known to be charged | No order is wasted | With no signal that is never. Her trip home is refused; in an outage it opens, and the office books her as a cheat |
| Only when she presses a button | She decides | She forgets, with the same results |
| **On that button, or after two minutes out of sight** | The usual ride needs no press | A glance wastes an order. A rider who was charged, kept out, and pockets her phone for two minutes pays again, until the office refunds the first |

A wasted order leaves a gap in her account once a later one is charged, and an account forgets its lowest gaps past 8, plus one for each gap bond of its balance.
That could close a fare that a gate still holds, which she would then owe. Wasted orders in a row are one gap, and a wallet that a payment link opens signs no ride until she asks.

**Rides are not in the outbox.** That was the first plan, since tickets are. But each entry is asked about at every poll for a day, 256 of them stop her paying, and each would end as a row that says "Failed".
The wallet never sends a ride, so it keeps only the last. Those that are charged come back in her history.

**The height.** A ticket's guess trailed the clock by 21,600 blocks, which leaves it 12 hours. A gate with no verdict wants 14, so every phone that had been ten hours without a signal would have been refused in an outage.
Rides trail by 9,000, the middle of what a gate takes, so the chain may gain or lose five hours. The first draft signed again whenever the guess had moved by an hour.
It jumps by five when the signal returns, as it may at the gate, so "It did not open" would have shown other bytes. Age is now judged by the likeliest height.

**The clock.** The newest header's time is no clock: a chain that had stood still for a minute would have made every phone's code stale, in the very outage that codes are for.
The offset is taken only from a block that arrived between two polls. A clock that is corrected with no signal makes the offset wrong, and nothing on the phone shows that.
Showing both times in turn would fail half the taps of a phone whose clock is still wrong, so she is offered a button instead.

**Debts.** Keeping every ticket, to check the office's claims by, would not survive a restore. Ed25519 is deterministic and an ID covers the signature, so the wallet signs the claimed fields again and compares IDs.
A base node proves a declined or expired ticket unpaid. Of a closed order it cannot say what closed it, so there the follower must have got as far and know of no payment.
An office and a follower that lie together can therefore ask her for one fare twice. So can an office alone, for a debt whose repayment is over 100 rows back in her history. She sees its date, and must press Pay.

[J5](../bugs/J5-a-paid-fare-was-offered-as-a-debt.md) and [J6](../bugs/J6-a-pocketed-phone-paid-a-second-fare.md) have since narrowed both of those costs.

`web/test/rides.test.ts` has each case.
