# 305: Why were live taps slow in the drain?

**This is a record of its time.** Its figures are not those of today's code.

**The problem.** [264](../incidents/264-the-offline-drill-in-districts.md) missed the drain and the p99, and blamed the machine's cores. Profiles at half size showed three causes.
The suspicion that gates' syncs were one was wrong: their disks are in memory.

**A gateway checked most settled fares one by one.** A new line has tokens for four taps in a group, and earns room for one more with each 16 confirmations. After an outage every line is new, and a gate sent 30 fares at once.
So for the first minute up to 26 of them were checked alone, while live taps in their group waited. At full width gateways took 7 cores, against 3.7 before the outage.
Fares now leave in flights some 25 ms apart, which grow from four to ten, and a gate's first turn comes within 16 s and not 6. More tokens for a new line would also have done, but a forger would get them too.

**A district's collector stopped its 500 gates.** It ran every 1.7 s, for 50 to 180 ms, and taps did half of its work. That is 4% of the time, so it set the p99, and no real gate meets it.
A district now has a ballast, in huge pages that are found before the run, as the bench's generator has. Each has another size, or they would all collect at once. That takes about 15 GB more by the end of a full run.

**Gates dialled dead gateways too often:** by arithmetic 13 times in one rider's 400 ms, and then once a second. While no line is open, the pause after a failed dial now grows with the number of gateways that are down.
With three, an idle gate takes about 3 s on average to find that an outage is over, and at most 13, where it took at most 5.

## Runs

`drill offline --duration 22s`, or `25s`, with 9,000 gates and 30,000 taps a second, on a separate machine with 32 cores and **no IFMA**. Each pair of rows ran in turn, three times, and was stopped some 20 s into the drain. None has the flights.

| | Over 500 ms in the outage | The longest | Gates' cores in the drain | Its p99, in each 10 s | Over 500 ms in those |
| --- | --- | --- | --- | --- | --- |
| Each gate makes its own dials again | 738 to 2,438 | 758 ms | 12.8 to 14.2 | 302 to 868 ms | 135 to 24,530 |
| About half the dials, and [304](304-what-a-fare-costs-the-office.md) (two runs) | 513 and 655 | 719 | 13.3 to 13.6 | 391 to 670 | 483 to 9,269 |
| And room for garbage, fewer wake-ups, and cheaper gateways | 0, 0 and 1 | 501 | 11.5 to 11.7 | 143 to 410 | 0 to 92 |
| And fewer dials still, but districts of 250 with one thread | 0 | 482 | 10.4 to 11.1 | 281 to 547 | 27 to 4,544 |

**One thread was a wrong guess.** Side by side in one run, districts with one, two and four threads used processor time as 64 to 88 to 100, but kept a rider from her gate for up to 546, 177 and 77 ms. Districts have 500 gates and four threads again.

**The flights by themselves,** counted in one run each at `--scale 0.03 --duration 40s`: gateways checked 23,734 of their first 90,000 taps alone without them, and 157 of 80,000 with them.

**Everything together** ran once at `--scale 0.4 --duration 45s`, on 16 cores with IFMA and with the nodes' files in memory. Every promise held, the longest wait was 413 ms, and live taps in the drain had a median of 4 ms and a p99 of 10.
The backlog fell at the full 5 a second at each gate, but took 51 s for an outage of 46: finding the operator, the first turn and the fullest gates add some 20 s to any drain.

**At full width with no IFMA the drain and the p99 are still missed.** `ec74be38` ran once with `--duration 210s` on the separate machine, and was stopped after 600 s, before its audit.

| | |
| --- | --- |
| The outage | Nobody over 500 ms, and the longest 447 |
| The drain | 20,000 fares a second, since settling yielded. In most stretches of 10 s the median tap took 30 to 45 ms and the p99 115 to 165. The longest took 493 |
| Cores | Gates 12, gateways 5, replicas 3.7, base nodes 2, the office 2 and the follower 1.3 |
| For some 16 million rides | 63 GB of memory, and 22 GB of disk: base nodes 12, the office 5.8, replicas 3 and the follower 1.4 |

In two runs with `--duration 20s`, 165 and 256 riders waited over 500 ms in the drain's first 20 s. Three of `87653e29`, without the flights, had 55 to 214, and their gateways took about half a core more. So there the flights did not shorten the waits.
We infer that the cores ran out, but the disk was not ruled out, nor were copies of late taps. The full width has not been run with IFMA.

## Left as they were

| | Why |
| --- | --- |
| The rate of settling, 5 a second | 7 would drain at twice the rate of growth, but by arithmetic takes two more cores, and the machine's waits grow steeply from about 27 |
| When settling yields | Four fifths of the machine's work is for live taps, so there is little to gain between 45,000 and 30,000 fares a second |
| Probing by a question | Its connection is needed for the balances a few seconds later |
