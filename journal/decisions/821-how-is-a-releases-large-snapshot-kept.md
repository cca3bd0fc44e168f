# 821: How is a release's large snapshot kept, in a small fixture?

**This still holds.**

## The problem

From 65,536 accounts on, a replica of `8ffac259` or `27ebbd79` wrote its final state now and then, and in between only the changes, which a restore does again.
The stored clusters of [580](580-how-are-old-releases-files-kept.md) are too small for that, and the last test of the encoding had gone with its writer ([789](../incidents/789-a-second-reading-of-the-changed-fault-tests.md)).

## Options

| | Against it |
| --- | --- |
| Have `legacy` write changes, and read them back | A writer and a reader that drift together pass |
| A whole cluster with 70,000 accounts | Megabytes and tens of seconds, for one reader |
| **One replica's directory, with the header that records its final state** | Chosen: 334 KB and 0.1 s for each release |

## How they were made

Each release's own program ran one node of each role, with `--snapshot-after-bytes 600`. Its genesis had 70,000 keys that differ only in a counter, so they compress, and large balances, since changes may take only as much room as the state.
Four times it ran a payout of 411 rows, a fare, a decline, a burn and two deposits, and a deposit opened one account. While those became final the replica was stopped 60 times, and its directory copied.

All 120 copies opened with the roots that the old base node had recorded. They were 43 different snapshots, with up to 34 changes. The two that are kept have 23 and 33, with 1,652 payments each.
Both whole clusters were also started with today's program, upgraded, and paid on, and the payee's proved balance was right.

## What the first test missed

Of two planted faults it caught a wrong nonce, and not queue entries that were left out: no root covers those that wait. It now compares the queue's hash too.
