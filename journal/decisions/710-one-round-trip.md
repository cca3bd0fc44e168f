# 710: How does a tap make one round trip between sites, and not two?

**This still holds,** but standbys now answer the leader's site too ([800](800-who-answers-for-a-slow-leader.md)), and no ticks are given back ([802](802-how-long-to-wait-for-a-silent-leader.md)).

## The problem

At three sites 15 ms apart, [690](690-where-does-a-taps-time-go.md) found 38 ms between a gateway and its verdict, against a floor of 18. Two gateways in three cross to the leader, the leader
crosses to a second site and back, and the answer crosses again. A second site must hold the tap, so one round trip is the floor.

## The options

| | Crossings | What it needs |
| --- | --- | --- |
| The leader answers | 4 | |
| A gateway sends to its own site's replica, which forwards, commits early and answers | 2 | The leader must take over deadlines, shedding, its stance and bills from forwarded groups, and join them. A gateway must notice a slow or cut-off replica and move. A failover goes through two parties |
| **A gateway sends to the leader, and its own site's replicas answer** | 2 | The entry names the group, in about 14 bytes |

The second was the plan, and a timing patch for three members had shown its gain, with two thirds more CPU in the replicas. It was not built for five. Reading what it would have to move showed the third:
a gateway already keeps a connection to every replica, and takes a verdict from any. So the way in stays as it was, with one hop fewer than forwarding has. The leader still answers, a round trip later,
so a dead or slow neighbour costs what every tap cost before, and nothing has to notice it. With two replicas at a site, the quicker one wins.

A gateway names itself by a secret of 64 bits that it draws at each start. Otherwise a stolen gateway could have its own verdicts delivered as another's.
A group from which the leader has shed or censored a tap is not named, since its verdicts are not all in the entry.

## How a follower knows of the majority

Members copy their acknowledgements to the followers that are far from the leader: the leader's site tells every far member, and far members at one site tell each other.
With 2, 2 and 1 that is eight small messages a round, where telling everybody would be sixteen. The lone member counts the leader, the leader's neighbour and itself.
If that neighbour is dead, the lone site waits for the leader's answer. No site holds a majority, so a confirmation is still on disks at two.

A follower commits only what its leader would with the same acknowledgements:

- They are of its present term, and it has committed an entry of that term already. So the entry is of that term too, which is Raft's rule.
- No change of membership lies between its commit and the entry. So its members are the leader's, and a removal, for which the leaving member does not count, is left to the leader. There are no learners.
- It forgets an acknowledgement when its sender's incarnation changes, as a leader does. Nothing is relayed, so the restart rule's one demand holds of every counter: who has answered a poll counts nothing from the poller's earlier lives.
  A member that joins on a fresh entry may not have reached this follower. It is then like a leader that has not heard, which [570](570-joining-on-a-fresh-entry.md) covers: that entry follows whatever a majority ever acknowledged in one term.

The copy travels in a ping's unused fields, so a group may mix releases. Sites decide only who is told. Wrong ones cost time.

## Two things that it would have broken

**Reads.** A leader answered a question once it had applied its own commit index. A rider can now hold a confirmation that the leader has not yet committed, and would have heard `not_found`.
So a sequencer's read waits for the end of the leader's log as it was when the question came. That is committed within the round trip that the read makes anyway. If those entries are dropped, an entry of a later term ends the wait.

**Elections.** The library takes a commit only in a message from the leader, and every such message renews its refusal to vote. A late acknowledgement would have put off an election, so the ticks are given back.

## How we know

The seeded histories of `internal/raft/core` run at sites too: lost, repeated and delayed messages, power cuts, old and empty disks, changes of membership, an administrator, and bare majorities.
Each clause above has a scripted history, and a planted bug that it catches (`go run ./lab/planted 'far member|early commit|standby answers'`).
Two seeds in three of `lab/sim` stand at sites, and their gateways take whichever verdict comes first.
The exhaustive model of `lab/recoverymodel` was not extended: it has no second counter.

## What it gained

**On 53 virtual machines,** at 100,000 taps a second (e3cfe67a, one run), the p50 from a gateway to its verdict was 27 ms, against the 38 of 690. Gateways whose hosts took under 8% of their cores had 24.5 to 27.3, and those that lost over 35% had 29 to 43.
Of 24.5 ms, replicating is 19.2, gathering 1.0 and executing 0.7. The other 3.6 are the two hops to the leader and from the neighbour, at the same 2 ms each by which replicating exceeds the 15 of distance.

**On one machine,** `lab/stress -accounts 200000 -gates 2000 -rate 15000 -duration 14s -site-trip 15ms quiet`, three times in turn, on 16 virtual cores of an EPYC without IFMA, beside another such cluster.
It compares 50e47730 with itself plus this change and those of 711 to 713.

| | p50, ms | p99 | Replicas, µs a tap | Load generator late by, ms |
| --- | --- | --- | --- | --- |
| Three members, before | 36.4, 37.5, 36.1 | 73, 80, 84 | 180, 168, 178 | 53, 63, 71 |
| after | 24.5, 22.3, 21.1 | 61, 67, 48 | 179, 197, 201 | 48, 65, 42 |
| Five members, before | 59, 52, 42 | 295, 191, 209 | 248, 230, 252 | 281, 166, 196 |
| after | 60, 84, 52 | 326, 506, 263 | 273, 275, 287 | 338, 491, 255 |

**With five the cores were full, and it made things worse:** the copied acknowledgements and second answers cost the replicas 14%, and the lab's router delays each packet on the same cores. That led to [714](714-fewer-rounds-between-distant-sites.md).

**With cores to spare,** on all 32 and at `-accounts 100000 -gates 1000 -rate 10000 -duration 8s`, three times in turn. This compares 50e47730 with f81ff043, which also has 714, quicker signatures and gates that measure their gateways.
So the CPU columns show no one change. Every audit was `ok`.

| | p50, ms | p99 | Replicas, µs a tap | Gateways | All nodes |
| --- | --- | --- | --- | --- | --- |
| Five members, before | 34.6, 34.5, 34.9 | 44.9, 39.3, 51.9 | 435, 411, 420 | 259, 246, 269 | 850, 784, 833 |
| after | **20.3, 20.2, 20.5** | **24.2, 23.7, 24.8** | 396, 398, 418 | 317, 317, 335 | 832, 831, 877 |
| Three members, after | 20.0, 20.0, 20.5 | 23.4, 23.4, 26.4 | 230, 230, 247 | 298, 298, 324 | 607, 602, 656 |

So five members cost 0.3 ms of wait at most, and 37% more CPU in all, against three. Gateways take a quarter more than before, though their signatures got cheaper. They now read up to three answers to a group, which we take for the cause, and did not profile.
In the same runs, nine losses of the leaders' site (`-duration 25s site-cuts`) cost the longest tap 307 to 336 ms, against 326 to 345 before, and a return 81 at most.

`lab/promisecheck` names the sites whenever it may lose one, so its gateways hear from standbys too.
