# 395: How are gates, books and pruning judged while nodes fail?

**This still holds.**

**The problem.** Internal reviews found many bugs in gates, the office, payouts, refunds and pruned nodes, while `promisecheck` passed. It ran none of them ([Q4](../bugs/Q4-checks-that-could-not-fail.md)).

**The choice.** They run as the shipped programs, in the same cluster and record as the rest. Their checks go by the final chain of the independent replay, and by what each barrier was told.

| Option | |
| --- | --- |
| Package `gate` inside the recorder, as in the offline drill | Not built. It could not be killed, or cut off by itself |
| Wait for a fault to cause rides at risk | Not built. A short run would have none, and its checks could not fail. One gate of three has a bad line instead: 90 of 270 scans opened at risk in the first run |
| Prune in every run | A base node moves 1,024 blocks at once, so a run needs over 1,400. Those that were made took 290 to 450 s on two cores, where others took 100 |
| Prune on both followers | Not tried. The manual tells an office's followers to keep more than such a run lasts. So one prunes, and clients must find the other |

A run with `-prune` ends by an event: every base node says `pruned`, and then one more round of faults passes.

## What the first runs got wrong

Each of these was the check's mistake.

- **A queue's page is shorter when its blocks are in an archive.** The protocol allows that, and the reader now turns the pages.
- **A receipt is `pruned` with the block that holds its request.** For a forced one that is up to D blocks before the batch that ran it.
- **`kestrel status` says `unverified`** once base nodes have pruned a receipt. That is accepted only of a receipt that is so old.
- **Honest riders met `key_limit`.** There were 101, each riding every 10 s, at a gate that settled five fares a second and was cut off half the time. There are now 301, and a gate may say it only after three rides at risk of hers.
- **An honest rider met `no_standing`.** She had also ridden on a ticket of 64 blocks, which a reorg and an outage let expire, so she did owe. Such tickets now have riders of their own.
- **With a snapshot every 4 MB no base node pruned until about block 1,900,** since a node prunes only below a snapshot.
