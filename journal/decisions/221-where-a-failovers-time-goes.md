# 221: Where does a failover's time go?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

[165](165-what-a-fault-costs-a-rider.md) found a leader's failure slower than at `a67a205`, with no cause, and a lost site far over 500 ms.

## The timeline

A scratch build logged each step, under `lab/stress` on six cores. Times are in ms from the fault.

| | Leader paused, no distance, 5,000 a second | Leader killed, 15 ms between sites, 3,000 a second |
| --- | --- | --- |
| A follower asks for pre-votes | 170 | 177 |
| It is elected | 173 | 210 |
| It accepts taps | 175 | 228 |
| The gateways know | 176 | 228 to 236 |
| Their first answers | 184 to 197 | 257 to 304 |
| Their backlogs are gone | 198 to 209 | 269 to 342 |

So the election timeout is most of it, and a new leader has nothing to catch up with and the gateways nothing to dial. With no distance we found no regression: 165's long waits came with a late load generator.
With distance, a far gateway's first answer took 68 ms where the way explains 30. We infer TCP's slow start: the links to a new leader, and from it to its peer, have been idle. The backlog crossed the first as one message, and only then the second.

## What was changed

| Change | By itself |
| --- | --- |
| Groups of at most 64 taps, not 2,048, so that both links start together | One pair of `site-2gw` at 6,000 a second, 15 ms between sites: the backlog was gone 71 ms after the leader accepted, against 135, and the longest wait was 325 against 343. It also made a gateway's scan of its backlog costly, which was mended separately |
| One test for a tap on a dead line ([N780](../bugs/N780-a-ping-hid-a-dead-line.md)) | Simulated: at most 66 ms beyond the election, against 1,757 |
| No hasty dial when two sites are late ([N781](../bugs/N781-gates-dialled-when-packets-were-late.md)) | Simulated: no dial, against 103 |
| No hold on copies after `busy` ([N569](../bugs/N569-one-busy-slows-a-failover.md)) | Simulated: a copy leaves after the line's timeout, not 300 ms |

## A rival, and a wrong guess

Near capacity, the first three pairs of runs had the new gate worse, with 159,000 extra copies against 45,000 in one. So we built a hold of twice the time that the last `busy` took ("flow: hold copies for twice as long as the last busy took").
But the old gate then sent 197,000 on the same load, and the rival 195,000. With a patience of 400 ms, in turn, the plain gate left 24,100 and 25,800 of 402,000 taps unserved, and the rival 34,900 and 9,800.
The crowded machine's noise was larger than any difference, so the simpler rule stays. **A cost in an overload is not ruled out.**

## Not built

- **A shorter election timeout** would save what it is shortened by, and turn more stalls into elections.
- **Sending to a leader before it accepts** would save a round trip between sites.
- **A survivor with the longer log campaigning at once** would save up to 40 ms when the first candidate is behind, which no trace showed.
