# 015: How is the whole system tested deterministically?

**This still holds.**

## The problem

Real processes give a few faults a minute and never the same run twice. The bugs that worry us need two or
three faults within milliseconds of each other, or an outage of hundreds of blocks.

## The options

- **Real nodes on a fake network, with `testing/synctest`.** It would run every line, but the Go scheduler
  still picks the order, so a seed would not repeat.
- **A model of the system.** It repeats, and finds bugs only in the model.
- **The real logic with the waiting taken out.** Chosen. The replica's core and store and the follower's core were
  synchronous already. The ledger and the sequencer each gained an `Inline` type. What blocks, such as the
  steward, runs as a coroutine.

## A run

Three or five base nodes, three sequencer replicas, two followers and six riders get faults for four deadlines:
kills, power cuts of one or all, pauses, partitions (one-way too), lost, late and repeated messages, lost replies,
slow and failing disks, old and empty ones, the loss of every sequencer disk, reorgs that bring back abandoned
batches, fallback races, censorship and long outages of the operator. Each seed leaves some kinds out. Some faults
lie in wait for an election, the end of a poll, a snapshot or a confirmation.

An observer keeps its own books, with the naive model of [013](013-exhaustive-search.md) to say which operations
succeed, and checks P1 to P8 as each entry is applied. Then the faults stop, in half the runs with the operator gone for
good, and the run passes only when every cent that was locked has been claimed and every node has caught up. Nobody
intervenes by hand. One seed in 16 has the real depths; the rest use 8, 12 and 40 blocks for a reorg, finality and the deadline.

    go test ./internal/testkit/sim                                       # 100 seeds a core, up to 400
    go test ./internal/testkit/sim -run Seeds -seeds 10000 -timeout 2h
    go test ./internal/testkit/sim -run Seeds -seed 512                  # one run, with its story

A seed repeats: the test compares a hash of every event's time and every Raft message, and four seeds told the same
story in separate processes on one core and on eight. The Raft library's own randomness is never used, because the core keeps
the election timer. The one thing that does not repeat is when Pebble, under the follower's index, compacts in the background; no
answer depends on it. A seed belongs to one version of the code.

## What it found

No wrong answer, and no lost block or confirmation. It found three faults in how empty sequencer replicas form a group,
and reading that code for the cure found a fourth. Each has a test in `replica/core/founding_test.go`.

1. The founder told its peers of the first entry before its disk had it, and then crashed. All three waited for that entry
   for ever. One seed in the first 600.
2. The founder applied that entry before its disk had it, so after a crash another entry took its place. Ten seeds in 800,
   once faults lay in wait and disks could be slow.
3. With both mended, the entry was still on one disk only until the first election. Losing that disk stopped the group. Five
   seeds in 800. Now every member writes the entry for itself, and none joins before most have.
4. A power cut between that entry and the record that commits it left a group with no members.

The model of [014](014-restart-rule-model.md) found two more ways to wait for ever, which the simulation had not reached.

Two failures were the simulation's own. Its record of the log did not allow for a snapshot on an old disk after the loss of all
sequencer disks. And it handed the sequencer a deposit, having skipped the decoding that refuses one.

After these fixes, 10,000 seeds passed. Among them:

| | Times | In runs |
| --- | --- | --- |
| Payments confirmed | 595,949 | 10,000 |
| … and beyond any reorg at the very position promised, with no exception in sight | 383,080 | 9,669 |
| … and dropped, with cause | 2,582 | 1,190 |
| Rebases for a stale or overtaken batch | 12,476 | 5,907 |
| Rebases onto another posted order | 6,640 | 3,898 |
| Reorgs | 56,398 | 7,303 |
| Fallbacks mined | 38,011 | 7,027 |
| Last calls | 9,583 | 2,146 |
| Power cuts of all | 23,817 | 7,396 |
| Old disks of a base node | 6,233 | 3,401 |
| Empty disks of a base node | 13,801 | 5,972 |
| Losses of all sequencer disks | 7,989 | 4,121 |
| Snapshots sent to a base node | 8,895 | 4,071 |
| Snapshots sent to a sequencer | 11,274 | 4,762 |
| Members held back by a floor | 110,052 | 9,936 |
| Exits with the operator gone | 4,927 | 4,927 |
| Runs at the real depths | 625 | 625 |

## Can it fail?

The test plants three missing syncs through the file system (the log's, a new file's, the directory's) and requires each to be
noticed. We also broke the product in eight ways, and ran 63 seeds on each:

| Planted | Seeds that broke a promise |
| --- | --- |
| no fsync of the log | 60, nearly all by the store finding itself corrupt |
| acknowledging before the write | 18 |
| no sync of the archive | 16 |
| a deposit credited a block early | 63 |
| a dropped payment not recorded | 9 |
| a query with no barrier | 10; none, until paused leaders could wake to their clients first |
| no floor | 0, and 2 with an earlier mix of faults; the test still fails, for never reaching a floor |
| no review of the floor | 0 |

So it is weak where the model is strong, on the restart rule's narrowest windows.

## What it does not run

- The shells: `replica.Node` and its transport, the ledger's miner, intake, waiters and choice of which reads need a barrier, the
  loop around the steward's round, the follower's checkpoint file and event stream. The simulation has its own versions.
- The gateway, package `client`, the wallet, `exit`, HTTP and TLS. No signature is forged.
- The archive's files, for which a map that forgets unsynced blocks stands in. A follower's power cut loses all that was not
  synced, and never only part.
- Races between goroutines. Settlement and the sequencer's audit never lag, and every node has one worker.
- Changes of membership, `excuse` and `vouch`, rotting disks, clock skew beyond a jittery tick, and any limit on size: a run has
  some 60 payments.

The check of P7 is exact only while the inbox has shown no stale or overtaken batch. After one, it requires that a confirmation
is on the chain or reported as dropped, but takes the sequencer's word that it failed when run again. It also grants that exception
for a while after the loss of all sequencer disks, when a batch from before may still be mined.
