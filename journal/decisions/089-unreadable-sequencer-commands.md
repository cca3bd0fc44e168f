# 089: What does a sequencer replica do with a command that it cannot read?

**This still holds.**

## The problem

The sequencer's commands were written by hand, with no version. A replica answered one that it did not know with an error, and went on to the next.
During an upgrade, an old replica would thus skip what a new leader had executed. It would differ from its peers without a word, and might later lead.

## The options

The first two choices were argued, not measured.

**Skip, or halt.** Skipping keeps a replica up, and is safe only if every replica skips the same entries, which two releases cannot promise. Halting costs a replica until it is upgraded.
Its danger is an entry that no release can read, which would stop all replicas at every restart. No client's bytes reach the log as they came: the leader decodes and checks each tap,
queue entry and batch with the decoder that the replicas use, and encodes it again. So a replica halts, at an unknown version, kind, field or purpose, and at anything malformed.
A command that is read and then refused, such as one planned from an old view, halts nothing.

The machine itself stays halted, and does not rely on the process ending quickly. It executes and answers nothing more, and refuses to write a snapshot, which would let Raft discard the entry.

**Protobuf everywhere, or not for taps.** Steps and the four parts of a rebase come a few times a block, and are protobuf, as is the head of a snapshot. Taps are records of one size that are decoded into a reused slice,
so they stay flat, as do the millions of records in a snapshot. Every log entry begins with a version byte and a kind byte, which makes a group of taps one byte longer than before.

## What it cost

`go test ./internal/sequencer/ordering -bench 'Order$' -benchmem -benchtime 10000x -cpu 2`, twelve runs of each, side by side on a 32-core machine that was overloaded by other work:

| | median, ns a tap | range | allocations for 150 taps |
| --- | --- | --- | --- |
| before | 1,470 | 1,291 to 1,966 | 2, of 25,137 bytes |
| after | 1,406 | 1,284 to 1,673 | 2, of 25,137 bytes |

An earlier set of nine shorter runs had it the other way round, 1,586 before and 1,715 after. The difference is within the noise.

The change is the commit "ordering: commands and the snapshot's head are versioned protobuf, and a replica halts at one it cannot read". Data directories are now of format 3, and older ones are refused.
