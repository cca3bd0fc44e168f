# 731: How does a sequencer skip to a checkpoint that is as large as its memory?

**This still holds.**

## The problem

After a long outage, or with empty disks, the leader fetched a base node's checkpoint and sent its bytes through the log. It held those twice, a decoded state with a tree, and its own two states. Every replica held the pieces, and copied them into each snapshot.
At 200 million accounts that came to about 70 GB.

Reading the code showed two more faults. **All of it had to fit in one round of two minutes,** or it began again, so at that size it would never have ended.
And the keys of waiting deposits, which no root covers, were taken on one node's word.

## Options

Only the last was built.

| | Against it |
| --- | --- |
| The log names the checkpoint, and each replica fetches it (652) | Base nodes serve only their newest, so five replicas would get five heights. Applying an entry would wait for the network, and a replay would need the checkpoint again |
| The same bytes, staged on disk | It fits, but every replica receives and decodes 14 GB for an outage that changed a few million accounts |
| **The leader decodes it as it comes, checks it, and stages only how it differs from the final state** | Chosen. With empty disks the difference is everything, and then there is no old state to make room for |

- The final state is the same on every replica at a revision, and each staged piece is planned from one. So a patch cannot be applied to another state than it was made from.
- The patch is in the form of an image's changed rows ([730](730-what-should-a-snapshot-write.md)), and is applied to a clone, which shares all that does not differ.
- The leader's check keeps no tree, and the keys fall into pages that the pool has already. So it holds only the rows twice: 5.6 GB more, by arithmetic.
- A patch has only the keys of open accounts. The others are numbered as their entries are read from the queue.
- Fetching and staging last for as long as the leader leads. If the round has run out meanwhile, the next finds the checkpoint staged, and plans from a fresh tip.

## Figures

An empty replica, alone in its group, skipped to 200 million accounts in **16.3 GB** at most, on the host of 730. It took 172 s to fetch and check the checkpoint, 37 s to stage 11.0 GB, and 45 s to apply that and be ready.
Its disk holds the patch until its first image is whole, and so twice the state. A replica that had 200 million already was not run: by arithmetic it takes 23 GB and the collector's room.

At 20 million, a replica that had the state skipped past 290,000 fares in foreign batches. **The patch was 7.2 MB,** against 1,099 from empty disks. It went from 2.7 GB resident to 3.7 at most, and then confirmed every tap.

The run at 200 million showed two faults that no small chain had.

- **The first download was thrown away.** `kestrel members restored` commits a fence just as it begins, and the plan was then out of date. The patch is now planned from the machine as it is after the download.
- **The replica then confirmed nothing.** It was still waiting for the queue of block 1, which that base node lacked, and noticed a skip only at the next page. A skip now ends that wait.

Reshuffled seeds of the simulation also found [N730](../bugs/N730-a-checkpoint-hid-an-adopted-batch.md).

Not built: a download that goes on from another node where one has failed, and a leader that goes on with what the last one had staged.
