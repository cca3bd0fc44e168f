# 107: What does the base group's level have to guard?

**This has been replaced.** Levels are gone ([572](572-which-releases-run-together.md)).

## The problem

During a rolling upgrade, old and new programs apply the same log. Every member proposes, and each compares its blocks and roots with the others'.
So one new field in a command halts the old members, and one command that does something else makes a member halt as diverged. A node must also be able to go back to the old program.

Only an appointment changes what the rules do. Until a chain has one, a nonce of 2^63 or more is `overflow` for both programs, and the state's encoding is the same.
So the level guards one thing: that no appointment gets into the log.

## Options

| | What it costs |
| --- | --- |
| New versions of commands and snapshots, chosen by the level | Two encoders and two decoders, for commands whose bytes and meaning are the same. Not built |
| No level in the base group, and the appointment as the point of no return | One member that was missed halts at a transaction, in a directory that the old program still opens. Not built |
| **One new command, and one field in the snapshot's head that level 1 leaves out** | 84 lines in `level.go` and `level1.go` |

Applying the command, or restoring a snapshot with the field, first marks the directory as of format 4. Nothing is converted: all that is new on disk
(an appointment in the archive, `declined` in the receipts) comes from later commands. A crash can leave the command or the snapshot on disk before the mark.
The old program then opens the directory, and stops at a field that it does not know, as it was built to.

The level is part of the log. A group that goes on from an older backup, by a vouch or a regrouping, is at level 1 again, and is finalized again.

Two things are not as in the old program. Neither program lets either into a log.

- An appointment in a command at level 1 halts the old machine. The new one refuses it and changes nothing, since no input may stop a node.
- The old machine believes any batch in the log. The new one checks its signature ([108](108-who-may-post-an-appointment.md)). `TestAForgedBatchNeverReachesTheLog` holds the intake to that.

## How it was checked

Forty random histories were made on the new machine at level 1, with three in four requests signed as tries of orders, and their commands were given to the machine of `a67a205`.
All 160,952 commands gave the same answer, tip and size of mempool. The 8,069 snapshots that were taken along the way had the same SHA-256.

The first run of that comparison failed. It put batches of the wrong key straight into the log, which is the second difference above.

## Wrong guesses

- The first intake refused an appointment by the level that its own node had applied. A node that trails would then say `wrong_kind` after `finalize` had returned. It now takes a read index before it refuses.
- The first test of a vouch hung in one run. It vouched before the emptied members had asked, which the runbook warns of.
