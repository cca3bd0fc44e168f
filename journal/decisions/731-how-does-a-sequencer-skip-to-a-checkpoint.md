# 731: How does a sequencer skip to a checkpoint that is as large as its memory?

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

Not built: a download that goes on from another node where one has failed, and a leader that goes on with what the last one had staged.
