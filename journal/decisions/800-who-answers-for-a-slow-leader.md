# 800: Who answers for a leader whose machine is slow?

**This still holds.**

## The problem

On 71 machines the slowest taps waited for one leader's executing goroutine, and when that fell 570 ms behind they waited up to 10 s ([780](780-where-does-a-taps-time-go-after-one-round-trip.md)).
Three things made that, by reading the code beside those runs:

1. **Only the leader answered its own site.** Its neighbour had executed the same taps, and kept silent.
2. **[710](710-one-round-trip.md) had taken away what bounded the leader's queue.** A gateway's window was what had been answered in the last 130 ms ([811](811-how-much-time-must-a-tap-have-left.md) has today's). Standbys went on answering the far gateways, so those went on sending.
   The gateways at the leader's site saw a lag that they had not made, and shrank their windows by 130/570 at each turn, down to 256 taps. That is 450 a second, of 9,500 offered. They refused the rest, and named pauses.
   So the guess that they took it for an overload was right, but the pauses came last.
3. **Executing did throttle proposing.** At 65,536 taps that its own machine had not reached, which is 330 ms of a burst, the leader refused everyone's as `busy`, though standbys would have answered at once.

**Why the slow leader kept the lead for 80 s:** [712](712-busy-is-not-slow.md)'s tally rises in a heartbeat with a queue and falls in one without, so it adds up only while the queue is there most of the time.
That leader's median command was 4 ms late and its 99th percentile 285. The rule stays, since taps no longer wait for such a queue.

## The options

| | Against it |
| --- | --- |
| Hand the lead over sooner | A burst follows the lead, and each move costs a wait |
| The neighbour answers the leader's site | A leader alone at its site has none, nor has one whose neighbour is dead, which was the case of the 4.0 s with two replicas down |
| Every standby answers everybody | Five answers to each group, all day |
| **A standby answers its own site, and everybody while it has outrun the leader** | Chosen, and the only one built. It takes some 60 ms to notice, and the taps of those wait for the neighbour or the leader |

A heartbeat already says how far the leader's machine has got. A standby has outrun it if that is less than its own of two heartbeats ago.
A leader that knows of such a standby, with no long queue itself, goes on proposing. Its lag is bounded by the rule that makes it give way at about a second.

Far members now copy their acknowledgements to the leader's neighbour too, so a round has eleven of those small messages and not eight. Which members are told changes no safety, so 710's argument stands.
Members that all stand at one site answer as before. The scripted and seeded histories of `internal/raft/core` and `lab/sim` cover the new answers, and the simulation requires that it reaches one.

## What it gained

A scratch build made whoever leads sleep 40 µs for each tap, for 8 s, so that it could execute 23,000 a second of 30,000:
`lab/stress -accounts 200000 -gates 4000 -rate 30000 -duration 15s -site-trip 15ms quiet`, in turn, on 32 virtual EPYC cores without IFMA. The host took 2 to 6 of them, so the load generator's lateness is given too.
The second row also has [801](801-what-bounds-the-executing-goroutine.md) and [802](802-how-long-to-wait-for-a-silent-leader.md), which these runs do not reach. Every audit was `ok`, and the lead moved twice in each run.

| | Longest wait, ms | The generator was late by | Taps over 500 ms | Taps that heard `busy` |
| --- | --- | --- | --- | --- |
| Before | 4,190, 1,106, 1,021 | 3,274, 142, 251 | 388,387, 55, 196 | 5,741, 285, 1,664 |
| After | 160, 470, 406 | 93, 407, 364 | 0, 0, 0 | 98, 348, 402 |

So a slow leader added 770 to 960 ms to the longest wait, and now adds 40 to 70. **The waits of 4 to 10 s were not reproduced** at this rate, so the second cause is an inference.
The replicas took 132 to 142 µs a tap before and 132 to 175 after, which these runs cannot tell apart. The three changes were not timed apart.
