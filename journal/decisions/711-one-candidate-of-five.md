# 711: Why does a lost site cost five members a second, when it cost three 400 ms?

**This still holds.**

## The problem

With three members, ten lost sites in twelve cost no tap 500 ms ([290](290-a-lost-site-at-full-size-again.md)). The first loss with five cost 853 to 1,086 ([690](690-where-does-a-taps-time-go.md)).
One run says little, so the real cores were put on a virtual clock: the sequencer's timers, 7.5 ms between sites with up to 2 of jitter, syncs of up to 2 ms, a command each millisecond,
and every choice of leader and second victim (`TestAnyTwoMembersAreLostAtTheCostOfOneElection`, with `-seeds 180`). The time is from the loss until a new leader has applied its first entry.
Its floor is about 220 ms: 170 of silence, and round trips for pre-votes, votes and the first commit.

## What it found

- **Votes were split.** A member whose log is longer than a candidate's stands at once, and does not wait for its turn. With three members only one can. With five, two neighbours have the same log,
  hear the same request, and both stand. Both get pre-votes, and each then votes for itself. With two dead, a winner needs all three. So nobody wins, and all wait another timeout, sometimes twice.
- **The dead had turns.** Members stood 40 ms apart in the order of their IDs, so a dead neighbour of the leader cost 40 ms.

## The choice

Pre-votes already tell everyone each candidate's log, so they choose: the longer log, and then the lower ID. Whoever hears of a better candidate drops its own pre-votes, and holds back for two heartbeats.
It does so once in a timeout for each rival, so that one which cannot win holds nobody up for long. Turns then no longer keep candidates apart, and are one tick each. No message is new, and no safety rests on it.

| ms: median, 90th percentile, longest | Losses | Before | After |
| --- | --- | --- | --- |
| Three members, the leader | 90 | 229, 239, 246 | 229, 235, 242 |
| Five as `abcab`, the leader | 150 | 228, 244, **579** | 230, 237, 243 |
| its site | 120 | 233, 280, **575** | 232, 241, 246 |
| any two machines | 480 | 241, 280, **651** | 233, 241, 246 |
| Five as `aabbc`, the leader | 150 | 227, 247, **1,063** | 228, 236, 239 |
| its site | 120 | 265, 280, **533** | 234, 243, 251 |
| any two machines | 480 | 233, 279, **737** | 232, 238, 250 |

The two changes were not measured apart. By reading, the turns are the 90th percentile and the split votes the longest.

Not built: a shorter wait after a split vote. A candidate cannot tell that from voters with slow disks, whose election it would then keep spoiling.

It is not known that the loss of 690 was a split vote. Its order to cut took 0.6 s to carry out, and its hosts were crowded.

## On real processes

`lab/stress -accounts 50000 -gates 100 -rate 1000 -duration 162s -site-trip 15ms site-cuts`, and `two-cuts`: twenty losses each, of 3 s, with both leaders brought to each member in turn.
One run each, on eleven cores of a machine with a load of 40 to 170, so the rate is low. Every audit was `ok`. The old program's run had the busiest machine, so its row shows no gain by itself.

| Longest wait of a tap, ms | At a loss: least, median, most | At a return, most | Whole run's p50 |
| --- | --- | --- | --- |
| The leaders' site, 50e47730 | 294, 336, 473 | 232 | 37 |
| The leaders' site, 3b4426f8 | 264, 276, 299 | 125 | 21 |
| The leader and another replica, 3b4426f8 | 281, 304, 359 | 152 | 26 |

## At 100,000 taps a second it still misses 500 ms

On 53 crowded virtual machines, e3cfe67a, which has this change, lost three sites and one pair of replicas for 677, 597, 722 and 535 ms. Each election took one term, and 35 to 60 ms from the first pre-vote.
So the rest is not the election, and was not traced. Each cut took 0.3 to 0.5 s to reach all its machines, so a tap could lose its gateway and then the leader, and quiet seconds had waits of 120 to 400 ms.

On 71 machines, 026bc8b7 lost five for 581, 570, 558, 438 and 471 ms, and no return cost over 435.

A shorter timeout is the largest term left that is the sequencer's own. 120 ms would save 40, and turn more of a crowded host's stalls into elections. It was not tried.
