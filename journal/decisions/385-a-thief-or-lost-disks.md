# 385: Is an unknown batch a thief's, or from lost disks?

**This has been replaced.** The sequencer no longer doubts tickets after an unknown batch ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

Any posted batch that the machine never held made it doubt every ticket for a day ([S11](../bugs/S11-records-lost-with-nothing-lost.md)). So a thief's harm outlasted the appointment that ended it.

| Option | |
| --- | --- |
| A mark in each batch, under a secret in the log | Not built. It could sit in the signature's nonce, with no new format. But a group that is rebuilt from empty disks has only the key, as a thief has, so older disks would take its batches for his |
| The leader's term began before the batch | Not built. It is sound, but any election during the theft brings the doubt back |
| Most members have run since before the batch's clock was eligible | Built (568aa123), and undone |
| **Doubt after any unknown batch** | Kept |

## What was built

Raft loses nothing that is committed while most members keep their processes. It now counts the incarnations that it meets, and each replica dates that count by a tip that it asks for.
A lost history ended before that tip, so its batches have clocks at least 64 below it. The inbox lets no clock go back, so a thief cannot pass for one.
The leader takes a read index first, since one that was paused has not met the restarted peers. Its judgement travels in the command, at level 3. The fence is set as before.

Each unknown batch is judged by a lower bound of its clock: the header's, its own when it is adopted, and that of the last shared batch for all inside a checkpoint.

## What went wrong

For a batch of an ended fork we first took the clock of the last final batch. `promisecheck -faults stolen-key -seed 560100` has a reorg at about block 130, where that is still 0, and row 32 broke in 5,467 of 10,039 checks.
The bound is now that of the block which was fixed when the machine last saw the chain.

With that, the run held in all its 1,613 checks of the row.

## Why it was undone

The argument shows only that this group did not seal the batch. It does not show that nobody answered gates. We saw that a second group with the same key would pass for a thief, and thought that a declaration would cover it.
An internal review then showed it with no theft at all, and a fare opened a second gate ([N1291](../bugs/N1291-a-stand-in-group-passed-for-a-thief.md)).

A thief can run this very program from empty disks, and is then a stand-in, byte for byte. To demand that the first group had followed every block would spare a frozen site, but not one that was cut off only from its administrator.
An appointment proves no theft either, since a lost site is a reason for one. A day of doubt is the lesser harm.
