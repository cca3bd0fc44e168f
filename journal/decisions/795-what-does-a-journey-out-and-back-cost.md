# 795: What does a journey out and back cost, in Fares v1?

**This has been replaced.** The floor now applies only at gates, and counts what she has paid ([850](850-what-do-gates-charge-where-gtfs-is-silent.md)).

**The problem.** On BART's published feed, Antioch to the airport costs 14.35, and the airport to Pittsburg Center 13.65. Taken within two hours of each other they cost 2.15 together, by `kestrel price` and so at the gates,
and the 14.35 that she had paid went back as credit. The feed allows any number of transfers with no duration, and a v1 fare looks only at the first origin and the last destination.
[582](582-what-does-a-month-of-travel-cost-where-gtfs-is-silent.md) had cut a month into journeys for that reason, and had left the same fault inside two hours. Both calculators agreed, since both follow the reference.

It showed in a question that needs no expected price: does one more ride ever lower her total? In 1,506 days of up to six rides on that feed, one did 555 times.

| Option | Out and back | Why not |
| --- | --- | --- |
| As it was | 2.15 | Anyone who turns round within two hours rides for the least fare |
| Never join legs whose fare names zones | 28.00 | It loses every through fare, which is what those fares are for |
| Join only legs that meet at one stop | 2.15 | These do meet. It would also charge a rider who walks to her next bus |
| Raise the fare to its dearest leg | 14.35 | The way back is free, though the feed promises no such time |
| **A fare below one of its legs, or below the first few, does not apply. One with a `transfer_duration` is raised instead** | 28.00 | Chosen. A duration is the agency's word that a ticket lasts, so there she pays for her dearest leg and no more |
| No further ride may lower the total at all | 28.00 | Not built. It would take a through fare from a rider whose first two legs have none of their own |

**What is left.** A ride still lowered the total 144 times in those days, where it joins runs that had been paid apart: from 8.55 to 6.40 in the first such case. A short trip out and back costs BART's 6.40 for one station, where its two legs would cost 9.00.
An agency that charges each passage between its gates should set `transfers` to 0. The dearest guess for a missing exit is now more often part of a through fare, so the true exit raised the price 612 times there, and never before.

**Checks.** Four cases in `TestPrices`, of which three fail without the change. `lab/checker/fares.py` was given the same rule, by the author of the change, so it is no second opinion on this one. The two agree on 15,000 journeys,
and the program from before differs from it on 32 of 6,000. The 34 journeys of 582 cost what they did.
