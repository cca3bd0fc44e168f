# 711: Why does a lost site cost five members a second, when it cost three 400 ms?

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
