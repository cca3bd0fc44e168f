# 053: One replicated command for a rebase, or many?

**This has been replaced.** A batch never goes stale, so there is no rebase ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

## The problem

A rebase was one replicated command that held every entry, every adopted batch and perhaps a checkpoint. A command has at most 1 GiB, so after 6.7 million
forced requests the sequencer never came back. Two maps and the anchor also grew with the length of the outage, which nothing limits.

## The options

Only the second was built. The others were rejected by argument.

- **Send the bulk ahead, and keep one atomic command.** Crash safety is free, since what is sent ahead has no effect. But that command executes the whole backlog,
  at 3 µs an entry: half a minute for ten million. The clock that it was planned with has aged by then, and a rebase that comes too late starts again from nothing.
- **Make the unfinished rebase replicated state.** `Rewind` sets the abandoned operations aside, `Adopt` and `Step` move forward, and `Rerun` offers them again. Each `Step` is planned
  from the newest tip, so the clock that goes ahead of the old confirmations is chosen when the long work is over. The price is a machine that answers no tap or question between those
  commands, and a second `Rewind` that has to merge with the first. Chosen.
- **Have each replica fetch the entries for itself.** The log would stay small, but applying it would depend on the network.

For a backlog that fallbacks have already processed, a checkpoint is the only bounded way. A checkpoint held its waiting entries, up to 2 GB, which the leader and each replica would have held
two or three times over. So the base node can now leave them out, and they come by the same steps as all others. The sequencer takes a checkpoint once fallbacks have made over 1 Mi entries final.
Below that it does without, because it cannot see inside a checkpoint, and so has to ask a follower about some drops.

The map of failed entries is gone. Entries are run again in queue order, so a cursor into the list of those that had succeeded does the same work.

## Figures

`BenchmarkBacklog`, with 4 million accounts and ten million forced payments that all succeed, on a shared 32-core machine with a load average over 60: the largest command is 2.5 MiB, where the
one command would have been 1.6 GB. Applying takes 32 s, and the longest command 1.3 s. The live heap goes from 466 to 3,098 MiB until the batch is final.

With 600 entries and steps of 16, `TestNoCommandGrowsWithTheBacklog` saw commands of 97,846, 41,376 and 97,939 bytes before, and allows 3,344.
`TestARebaseSurvivesACrashAfterEveryCommand`, the random histories and the simulation cut rebases short.

## What is left

Three commands are small but can be slow: a `Rewind` executes the kept batches, or hashes a checkpoint, and an `Adopt` executes whatever its batch advances over. Loading a snapshot does as much.
