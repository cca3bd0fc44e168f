# 798: What does a clerk's correction give?

**This holds in part.** The correction holds. The default limits now carry a week ([830](830-how-do-the-default-limits-carry-a-week.md)).

**The problem.** A correction was a plain adjustment. If the missing exit's gate was only out of reach and reported later, the formula of [750](750-how-does-the-office-price-taps.md) repriced the journey too.
It was found by reading. In `corrections_test.go` a ride of 2.00 that costs 4.00 with no exit, and is corrected to 2.00, then cost nothing. A pass that is granted back has the same effect.

| Option | That ride | Why not |
| --- | --- | --- |
| As it was | 0.00 | She is credited twice |
| The correction supplies the exit | 2.00 | A clerk also corrects journeys that have one. Of two exits the dearest counts, so the true one might lose |
| It counts only while the exit is missing | 2.00 | A clerk's 1.50 would rise again to 2.00, perhaps after the money has gone back. It does nothing about a pass |
| It lowers the journey's own price | 2.00 | It changes a month that is closed each time, and leaves the clerk's act out of the adjustments |
| **It names its entry and a price, and gives what the journey still costs above that, up to its first amount** | 2.00 | Chosen |

So the journey costs the lower of the tariff's price and the clerk's, in any order of arrival, and a lower price never lowers her credit. Statements, periods and TIDES all read the amounts that the ledger has worked out.

- A late gate can report an earlier copy of the entry, which changes the journey's time and so the ID of its correction. Corrections therefore find a journey by its ticket, and several of one journey share its price.
- A correction whose journey is not among the facts gives its whole amount. The cache's closings and the retention's cuts take an opening as a difference of two accounts, so her credit stays right.
  One limit is left: once a journey is deleted, a correction of it that had shrunk shows whole in its own period, against the opening credit.
- A new correction is refused if the price is no longer what the clerk saw. A repeat is not.

## The limits for a week

The default limits on rides at risk were looked at too, and stay. The month's model needs both key limits at 105 for a week with no operator: 7 days, 5 rides and 3 travellers. These bounds are arithmetic, for 9,000 gates and a fare of 2.75:

| `key-limit`, `key-limit-at-gate` | Carries | One shared key, while gates reach the office | While they reach nobody |
| --- | --- | --- | --- |
| 8, 3 | a day or so | 22.00, and 8.25 a gate in 40 s | 74,250 |
| 35, 14 | a week of a lone commuter | 96.25, and 38.50 a gate | 346,500 |
| 105, 105 | the model's week | 288.75, and as much a gate | 2,598,750 |

The first row is a released promise, and a higher default would hold in an outage of a minute as well. `key-limit-at-gate` also bounds a permit's rides in an hour, with no outage at all.
`gate-limit` would have to grow as well: 25,000 in a week is one rider every 24 s. A limit that grows with the age of each unsettled ride, such as three a day at a gate, would keep today's bound for a short outage.
That needs a new term in the agency's file, a count by day in the gate's memory and the office's standing, and new bounds in the drills. It is not built.
