# When does a follower convert its history?

**This holds in part.** It still converts at the first start. A node can no longer go back to that release ([572](572-which-releases-run-together.md)).

## The problem

[The new history](197-what-a-follower-keeps-of-a-payment.md) shares no format with that of `a67a205`, and until `upgrade finalize` any node must be able to go back.

## Options

| | Going back | Followers that are out | Old code that stays |
| --- | --- | --- | --- |
| Write the old files until the level rises, as the Raft groups do | at once | all at the same moment, for as long as the history takes | the whole store, with no times and no statements |
| Replay from the base chain, and answer from a checkpoint meanwhile | catches up | none, but old receipts are `unavailable` while every signature is checked again, and orphans are lost | none |
| **Convert at the first start, into files of other names** | catches up | one at a time, as programs are replaced | a reader of slots |

Only the last was built. The old program finds its own checkpoint and log as it left them, which is a case that it knows already: an old disk. The two share the burn log, whose format is unchanged, and the mark of the last final block.
The first appointment deletes the old files, since the old program cannot follow the chain past it.

The price is disk, for up to three fifths more until then, and that a follower which goes back forgets the forks that it saw meanwhile. A subscriber on one of those gets `void_above`.

## Details

- Old records have no times. The converter asks a base node for each header, 16 at once. An orphan gets its parent's time.
- They have no balances either. It adds them up from the genesis, and at the end every account must equal the checkpoint's. If not, the follower replays.
- The new checkpoint is written last. A conversion that is cut short starts again, and finds the blocks that it had written.

A test converts a directory that the old program wrote, with half its blocks orphaned, and fills the disk and cuts the power at each write. The answers must equal those of a follower that was given the same blocks.
