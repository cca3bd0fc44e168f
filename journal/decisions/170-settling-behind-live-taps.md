# 170: How do 9,000 gates settle an outage without causing another?

**This still holds.**

**The problem.** Ten minutes at 30,000 taps a second leave 18 million fares, 2,000 at each gate, and the outage ends for all gates at once.
They must drain as fast as they grew, which is 3.3 a second at each gate, while live taps keep a p99 of 50 ms. A fare that is declined is dead, though a top-up could have paid it.

| Option | |
| --- | --- |
| Force them through the base chain | The queue holds 4 million. It is the office's last resort, 900 blocks before a ticket expires |
| The office collects them all | A collect succeeds for both gates that were shown one ticket, and with the office gone nothing would be settled |
| A class of low priority at the gateways and the sequencer | Not built. It changes the wire and every queue on the critical path, and a node of the last release would not know it |
| **Each gate admits its own, with the stored attempt, at a rate in the agency's file, and rests when answers are slow** | Built. The attempt makes a tap that was charged just before the outage succeed again, and not `already_used` |

**The rate** is 5 a second by default: 45,000 from all gates, or one and a half times the growth. A gate takes 30 fares at a time, those that expire first, because one call asks for 30 balances.
It sends those that are covered, and holds the others for 64 blocks at a time, until 1,800 before their expiry. Its first turn after an outage comes at a random point of the 6 s that a turn lasts.

**Resting.** The first rule (b9e8239a) rested for 100 times as long as a turn's median wait was above the quickest turn's. Against a turn of 6 s that begins to count only at 60 ms, which is past the target.
It also took the quickest from settling alone, so a gate whose every turn met a crowded operator took the crowd for its link.
The second (7e17d99f) rests 13 times the extra wait for each fare, and takes the quickest from live taps too. It counts from 15 ms, and the drain falls to the rate of growth at 23 ms.
Both were chosen by that arithmetic, and were not compared under load. Fares within two hours of their expiry do not rest.

**At full width that rule was too jumpy** ([172](../incidents/172-the-offline-drill-at-full-size.md), run 3). The median live tap took 5 ms, yet the backlog fell by only 26,000 a second, since one stall of 80 ms earns the longest rest, of 30 s.
Now a rest at most doubles from one turn to the next, so a stall costs one turn and a lasting overload still halves the rate at once. Rests also lost their random part, which only spread out the gates' finishing times.
Going by the quicker of the last two turns was considered: it reacts a turn later, and an unlucky pair still costs 30 s. The change went in together with one to the drill's collector, so its gain by itself was not measured.
