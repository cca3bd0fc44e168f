# 078: How is a payment proved final, and a declined one kept from being charged?

**This holds in part.** Receipts by position hold. A refusal is now posted ([511](511-where-is-a-verdict-made.md)).

**The problem.** An internal review (S8, S10) put lying servers in front of the command line. A follower made an invented payment of a million `final`, and denied
a real burn. A gateway that declined twice, and raised the nonce that it reported, had one fare of 2.75 charged three times. `test/liars_test.go` has these and eleven more.

## Final

Headers commit to balances and burns, but not to receipts. Only followers knew whether one payment took effect.

| Option | Against it |
| --- | --- |
| The payer's nonce is used in a final state | Any request with that nonce could have used it. That is just the case after a decline, and a payee cannot know what else was signed |
| Its bytes are in a final block | The operator can post a payment that fails. The block is 5 MB at the peak |
| A root of receipts in each header | A new protocol version, and an ID hashed for every payment on every base node. It would add nothing while headers themselves are a base node's word |
| Base nodes index payments by ID | That is the follower's job, and 165 bytes of disk for each |
| **Base nodes keep each outcome by position** | 20 bytes of disk a request, beside some 80 in the archive |

Only the last was built. A record holds the outcome and points into the archive, so `GetReceipts` returns the signed bytes for two small reads. The position comes from
anybody, and a false one gives another ID. A second table, by queue index, judges a forced request with no follower at all.

`go test ./internal/ledger -run none -bench KeepingReceipts -benchtime 20x -count 3` settles a peak block on one core, signatures apart, in 196 to 203 ms
without the records and 219 to 244 ms with them, on a busy Xeon. That is off the path of a tap.

**What it does not give.**

- A node that is refilled from a snapshot has no records of the blocks that it skipped, and does not fetch them. Clients ask the others. If none has one, the payment stays `unverified`.
  That was [a bug](../bugs/A4-new-base-disks-lost-every-old-receipt.md), and they are now fetched or made again.
- A base node cannot find a gate's payment by its ID. The payer's wallet keeps the position, but if every follower hides somebody else's payment, the answer is `not_found`, and says whose word that is.
- A failure is proved for one position. That the same bytes succeeded nowhere else is the followers' word.

A burn needs no hint: `claim ID` reads the burn log from its newest end.

## Declined

A declined payment stays valid for a day, and the gateway has its bytes. Only using its nonce kills it. So the wallet keeps an outbox on disk, and while all the requests
with a nonce were declined, the next takes that nonce. Anything that invites a replacement counts: a refusal, *try again*, a drop, a failure, a reorg, and `not_found` from `status`.

Three things were missing from the first design.

- *Proved used* cannot be read from the account's next nonce. With two commands at once the declined nonce can lie in a gap below it, so base nodes now list the gaps.
- With two nonces open, the replacement of one payment may take the other's. The wallet matches payee and amount first.
- Once the nonce is proved used, moving on in silence is the attack itself, 40 blocks later. So that payment stops, once, with `check_declined`.

The price is paid when two devices share a key and collide: the loser waits some 40 blocks for the proof. A confirmation does close a nonce to other payments, although it is only the operator's word, since
otherwise every payment after a decline would wait as long. A false one lets the operator charge the declined request *instead of* the confirmed one, never both.

We thought that was enough, and a later review showed that it was not. A gateway declined 20.00, falsely confirmed the 1.00 that took its nonce, and got the repeated 20.00
under a new nonce. It ran both, and the rider paid 40.00. So now a confirmation closes a nonce to a declined payment only if it is of that same payment: kind, payee and amount.
That keeps daily fares flowing. Otherwise a repeat takes the old nonce until it is proved used, and an honest operator refuses it for those 40 blocks.
If a base node's receipt then shows that the confirmed payment used the nonce, the wallet goes on in silence; if not, it stops once with `check_declined`.

Forgetting must not undo this. The outbox keeps such a nonce however many payments follow, and of the 32 requests that it holds for one nonce it first drops those that were repeated.

A repeat has since come to mean the same kind and payee, whatever the amount, and transfers and deposits have the same rule: see B8 and B2 in `journal/bugs`.
