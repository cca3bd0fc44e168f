# 254: Can the judge catch a leader that is short of cores?

**This holds in part.** The judge now compares only what a role does not change ([712](712-busy-is-not-slow.md)).

## The problem

`leader-starved` had a p99 over 100 ms and no election ([165](165-what-a-fault-costs-a-rider.md)), and at three sites a starved replica led for 70 s ([232](232-a-national-rush-hour-at-three-sites.md)).

We logged each member's ticks in one run. The leader missed 22% of its own, and its followers none. Its heartbeats were overdue for about a sixth of the time, and before the fault never.
But a follower complained only above a third. The evidence was there, and the threshold had been set for a worse fault.

## Options

| | |
| --- | --- |
| A limit on the time to commit | Not built. Commits of 44 to 89 ms are right for distant sites, and do not say that a peer would do better |
| The leader counts the ticks that it misses | Not built. It would be a second rule, and needs its peers' counts in a new message |
| **Weigh the followers' word anew** (0be1bd78) | They complain above a thirteenth. In return the wait must add up to two election timeouts, where one did |

As before, most members must complain, and a follower discounts four overdue ticks for each that it misses itself. So a busy host that all share moves nothing, and nor do two starved members of three.

## Figures

`lab/stress -accounts 200000 leader-starved`, at 10,000 a second on 16 cores of its own. These are all the runs.

| | The fault lasts, s | p50, ms | p99 | Longest | Slow for, s | Who led at the end |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 15 | 11.8 | 108 | 149 | all 15 | the starved one |
| After | 15 | 3.7 | 99.5 | 143 | 5.25 | another |
| After | 30, as in the target | 3.0 | **76** | 254 | 6.75 | another |

Twenty minutes of `quiet` at 100 a second had no election in either group, on shared cores whose load passed 400 and made one tap wait 1.2 s.

The verdict takes 5 to 7 s, where we had worked out 3. With one timeout's patience it would take half that, but then two stalls of 100 ms within half a second would be enough for an election.
Whether the replica at three sites would have been caught is not known, since its heartbeats were not recorded.
