# 155: When does a leader give way?

**This holds in part.** One judge holds. It now compares only what a role does not change ([712](712-busy-is-not-slow.md)).

## The problem

Raft replaces only a leader that falls silent. Ours gave way by seven rules with three backoffs, one for each symptom that had been met, and a slow uplink ([N327](../bugs/N327-a-leader-on-a-slow-link-keeps-the-lead.md)) or a starved process matched none.
A leader that shared a core with three busy loops had a p99 of 568 ms.

## The choice (1a1b20bf)

A leader gives way when its work is overdue and a peer is doing that work on time. It keeps a mark of its log at each heartbeat, one tally for each peer, and one backoff.
Lateness that the peers share moves nothing. No message is new, so a group may mix releases. No safety rests on it.

## What failed on the way

- **The successor handed the lead straight back,** since it was a moment behind when it took over (43b16ff7).
- **Followers timed their leader by any message.** A starved one sends appends whenever it runs, so it took many seconds to be found late. They now go by heartbeats (420cb3ae).
- **That alone sent the lead round three times in one overload.** A follower now discounts the ticks that it misses itself, and one that has lately given way does not time its successor (60a79064).
- **A starved leader's patience ran on its own ticks,** which are the thing that is slow (337ff688).

## Why the time to commit is not enough

We wanted one measure: how long commands take. The judge has one tally, but needs several kinds of evidence for it, because three faults never make a commit late on the leader's own clock.

| The fault | Why no commit is late | Who knows |
| --- | --- | --- |
| Gateways or the base chain cannot reach the leader | nothing is proposed | its owner, beside the peers' |
| Forwarded commands are lost (N450) | they never arrive | the followers |
| The process does not run | it counts no ticks | the followers |

And late commits alone do not say that a peer would do better. A 64 MiB block is late under any leader, so entries on a sound connection get 22 election timeouts where a slow disk gets one.

We switched off each of the six kinds of evidence in turn, and each time some test of a fault failed: from one, for a leader that still replays, to eight, for the followers' word. So none is spare.
The judge has 418 lines and 8 constants where the seven rules had 539 and 9. `internal/raft` as a whole has grown, by the farewell, the rule for lost disks and the blobs.

`TestAQuietHalfHourHasNoElection` stops every part of every member about once a second, on a simulated clock. [165](165-what-a-fault-costs-a-rider.md) has the runs on real processes.
