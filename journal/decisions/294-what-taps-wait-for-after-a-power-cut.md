# 294: What do taps wait for when every node starts at once?

**This is a record of its time.** Its figures are not those of today's code.

## A base node is on the way too

A power cut at 30 million accounts stopped confirmations for 30 s ([248](248-what-a-lost-site-adds.md)). [252](252-where-a-restart-goes.md) looked only at the replica, but that confirms nothing until it has a tip.

One base node and one replica were killed after some 4 million payments among 7.5 million accounts, and their stacks sampled as they started on crowded cores.
The base node took 12 s: 3.3 to read the genesis, 2.9 to hash it, 0.5 for its log's files, 4.3 to restore, and 1.1 to replay. The replica took 13.5.
In the restore, one core read the 40 recent blocks and then the base balances, account by account.

Both now use every core (325c822a), for which a level-2 snapshot packs the balances. In turn, on 16 cores with seven workers, IFMA and a warm cache:

| Seconds | Before | After |
| --- | --- | --- |
| The base node's restore | 1.57, 1.44, 1.33 | 0.99, 0.87, 0.81 |
| Until it was ready | 3.2, 2.5, 2.5 | 2.6, 2.0, 2.0 |
| Until the replica was | 3.2, 2.6, 2.5 | 3.8, 2.0, 2.0 |

Each build had its own directory, from the same load. In five runs of six the replica was waiting for the base node. The 3.8 s was its directory's first start, with the most log. The two parts were not timed apart.

**That is a fifth, at a quarter of the size. The power cut at full size was not run again, so 30 s stands.**

| Not built | |
| --- | --- |
| A note of the genesis's root, so that a restart need not hash it | It would save some 6 core-seconds at 30 million. Until a restore, the node would hold a state with no tree |
| Verifying recent blocks only after the replay | It took a fifth of the base node's processor time. But the same work speeds up a node that has been away for long |
| More frequent snapshots of a base node | By arithmetic up to 60 blocks are replayed at 100,000 a second. Fewer would cost bytes for every payment |

## `all-restart`

It is still missed ([292](292-the-table-of-faults.md)). In a profile on 8 cores they were full for 7 s after the start. Of some 35 core-seconds in six of those, handshakes took 9 at both ends, signatures 5, and the genesis 2.
No one part was large. On 16 cores the nodes were ready after 1.9 to 2.4 s.

The rest is mostly the load generator's. Its one loop gets a tenth to a quarter of a core beside its own thousands of handshakes, and sends nothing for seconds. On 16 cores it was up to 3.2 to 4.0 s late, and the longest wait of a fresh tap was 3.7 to 4.6 s.
Real gates would each have a processor. What they would see was not measured, so the row counts as missed.

## Wrong guesses

- **That the generator had too few threads.** It keeps eight.
- **That it should begin dials no faster than the cores take them.** With a third of the gates it was then 2.5 s late against 5.7, and with all of them 6.7 against 5.9. Handshakes that have begun fill the queue just as well.
