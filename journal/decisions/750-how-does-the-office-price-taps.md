# 750: How does the office price taps?

**This holds in part.** Missing exits and passes are now priced otherwise ([850](850-what-do-gates-charge-where-gtfs-is-silent.md)), and the limits count by the day ([830](830-how-do-the-default-limits-carry-a-week.md)).

`internal/tariff` prices legs, and [the formula](550-can-the-books-be-one-formula.md) wants the price of one rider's taps. A tap is less than a leg: a bus knows no stop, a station no route, and she may not tap out.
The options below were weighed on paper, and only those in bold were built.

## What the gates do not say

| Option | Against |
| --- | --- |
| A setting for the price of a missing exit | A bus has no exits at all, so each network needs a second setting to say whether one is missing. And a fixed price has no transfer or cap |
| The cheapest that fits | A station that names no line would get the bus's fare |
| **The dearest that fits, priced as any other leg** | A missing exit counts towards her cap |

One rule then covers a flat bus, a missing exit, a gate with no place and a stop that the feed lacks. The last is also a fault in the control room, since riders overpay for it.
The search is over one stop and one route of each kind that the fares can tell apart, and its answers are remembered by which timeframes hold.

An entry is paired with the **dearest** exit before her next entry. With the first, a friend with a picture of her code taps her out at the next stop. With the last, a day's return from a silent station costs a journey from home to home.

## Where a tariff's date lives

| Option | Against |
| --- | --- |
| Dates in the settings, as a list | A slip of the pen reprices history, and the change has gone back by morning |
| A fact in the log, made when the office first sees the feed | A restore forgets it, the feed begins again later, and the rides between get the older price |
| **A list in the agency's signed file** | The file grows by a line for each tariff |

Every gate keeps the files that it has gone by, and shows them before its records whenever the log has gone back. So a restored office learns the true date before it has a tap to price by it.
A file that the log still has teaches nothing, which is how a withdrawn tariff stays withdrawn when a bus comes back with it. If the feed itself is lost, its entries cost their entry charges, and `status` says so.
A clerk reads the list in the same view as the taps, so no office prices by its own settings.

The entry charge is the higher of the tariff in force and one that begins within the overlap. As first built it rose on publication, and an agency at 2.75 that announced a large feed asked 17.60 for three weeks. No leg costs more than its own ticket, so a phone that is behind is never in debt, and the agency bears that for a week at most.

## Passes have no file

A pass is a fact about a rider: a name, its networks and its dates. In a file beside the feed it would vanish with the next tariff that left it out. Its price is an adjustment, or cash at the desk.

## When change goes back

The formula had whole entry charges go back in any turn. With a tariff that is minutes after the exit that completed one, which publishes the time of that exit. A fixed window at night would be missed by an office that is down then.
So only the change from entries since the last 03:00 is left out of a return. That needs no state, and a late office pays late.

A request for the rest stayed open until a later turn had paid her. If the turn in which she asked did, the change from her next journey went back too, and showed its price. A request now covers only the credit that she had when she made it.

## What the month found

`month_test.go` has six real gates, two tariffs and a calculator of its own, for 30 days.

- **A rider was billed again for rides that she had repaid,** after a restore had lost days. The change from those days had gone back, their payments were now in doubt, and the difference fell on her old unpaid tickets. Payments in doubt now count as far as later returns could have come from them.
- A charge that had been set against a debt came free again with the change from her next rides, and the cache did not look. She now stays due.
- A gate kept one file for each fare, so the new file of a restored office could replace the one with the true date before it was shown. It now keeps one for each list of tariffs.
- From reading: an entry at a gate that staff held open was priced, and became a debt a day later. No release had that.
- From reading: prepaid credit could be asked back after a restore had lost the rides that spent it. It is now held, and still buys rides.

Seven faults were planted, one at a time. Each was caught, once the test of prepaid credit had been given a control.
Pricing alone takes 2.3 to 2.7 µs a journey (`BenchmarkAMonth`, three runs on a busy machine).

In the week with no operator the default limits keep most riders out after a day or two. No fare is lost. With both key limits at a week of her rides nobody is kept out, which half the seeds check.
The defaults stay, since what one shared key can get at gates that reach nobody grows with them.
