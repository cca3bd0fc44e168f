# 161: How does a cluster know where its nodes are?

**This still holds.**

## The problem

The target became three sites, any one of which may be lost. The topology knew only hosts, so two of three replicas could share a building unnoticed.
The sequencer's election timeout was a constant 160 ms. An internal review found that replicas 170 ms apart never elect a leader, and that `status` said only `there is no leader`.

## Sites

A node may name its `site`. With none, a topology means what it did. With several, `init` refuses a site that holds a majority of a group, which rules out every layout on two sites.

That rule alone would block a repair: once a site is gone for good, its member can only be replaced at one of the other two. So a role whose nodes at some site are all retired
is exempt, and `status` says `site_has_majority` for as long as that lasts. A flag to override the check was the alternative. It would have been used on the first day too.
Exactly half is allowed, since a group of three passes through four while a member is exchanged.

Sites go into `cluster.json` as one new map, which the released program ignores. A running gateway reads that file again, as it already did for replicas, so `init --update` needs no restart to reach gates.

## Timeouts

| Option | |
| --- | --- |
| One longer constant | The review's 800 ms worked at 200 ms, and makes every failover miss 500 ms |
| Follow the measured round trip | Not built. Members would differ on when a leader's lease ends, and congestion would lengthen failovers just when they matter |
| **A stated round trip** | Every member has the same timers. The measurement only warns |

Candidates start two heartbeats apart, and the first needs a round trip and a half before the second hears of it. So a heartbeat is at least three quarters of the round trip,
and the timeout keeps its proportion: six round trips for the sequencer. Up to 26 ms nothing changes.

With real processes 200 ms apart, one run each on a crowded machine: with nothing stated, 0 of 6 payments were confirmed, and `status` gave the round trip and the setting. With it stated, 6 of 6.

The measure is the kernel's least round trip on the peers' connections. The time to answer a heartbeat would count a busy peer as a distant one, and needs a leader, which is what is lacking.
