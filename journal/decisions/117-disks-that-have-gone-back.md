# 117: How does the sequencer learn that its disks have gone back in time?

**This holds in part.** The wait, the declaration and the sign of a copy hold. Tickets are no longer doubted afterwards ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

## The problem

Empty replicas formed a group unasked. An internal review started them once before their volumes were mounted, and then put that right. No disk was lost, and yet a fare that had opened a gate was never charged, in 3 runs of 3.
And backups that had every posted batch looked just like a power cut, so a fare opened a second gate ([B10](../bugs/B10-the-sequencer-denied-what-it-confirmed.md)).

## Where empty replicas wait

They could form their group and only hold the batcher, which needs no change to Raft. But then the empty directories hold a log. If one real volume turns up beside two of those, it is outnumbered, and gives its log up.
So they wait in the restart poll, and write no log. They need no word if the base chain has had no batch on any fork, so a new group now forms only once it has heard a header.

We set out to hold back only a group that is wholly empty. Two unmounted volumes of three lose a fare just as well, when the third was the one that lagged. So a majority of empty disks waits too, as base nodes do.
A vouch for the survivor still says that nothing is lost.

## How a restore is recorded

A `Step` can already name a batch of a fork that has ended, and a machine that never held it records a loss. `kestrel members restored` has the leader name one that nobody can have held.
So there is no new command, and a replica of the last release applies it alike: `TestReleasesAgreeOnTriesOutagesAndRestores` hands it the lead afterwards.

## The sign of a copy

We tried these on an ext4 image. The first two must not raise an alarm, and the others should.

| | Inode | Change time | Birth time |
| --- | --- | --- | --- |
| unmount, and mount again | same | same | same |
| `chown -R` | same | **new** | same |
| `cp -a` | new | new | new |
| `rm -r`, then `tar -x` | **same** | new | new |
| a copy of the whole image | **same** | **same** | **same** |

The inode was our first thought, and the commonest restore of all got the same one back. So the file `origin` holds its own birth time, which no call on Linux can set. The last release ignores the file.
With no birth time, or on another system, there is no sign and no alarm. Nor is there one after a snapshot of the volume, or a restore that writes into the old file or leaves it be. Those must be declared. We did not reboot a machine.

## One copy, or most?

One restored replica among sound ones has lost nothing, and must not void every ticket.

| Option | |
| --- | --- |
| A copy that is elected records a loss | A false alarm when a moved replica wins after a power cut. No alarm when a lagging survivor beats two older copies |
| Copies wait for the command, like empty disks | Safe, but keeps the gates shut for a person who has nothing to add |
| **The restart poll counts them** | Chosen |

A copy answers the poll as a disk that is being refilled, until it has caught up. A member that finds most disks so sets `WentBack`. A survivor that never restarted makes no poll, and is the likeliest to be elected.
So nobody joins before every peer has answered a poll that says so, in a bit that older releases do not read. A leader with `WentBack` takes no tap until it has recorded the loss.
Standbys forget it at the next command after that, and only then is `origin` written afresh, so a crash in between hides nothing.

Each incarnation of a peer can say it once. Otherwise one that is stuck in its poll would have the leader record a loss for ever, and the gates would never open.

## What went wrong

Only a peer's answer made the restart rule look again. So a group of one never took the word, and a new chain with one replica never started. Our tests all had three.

Only the first member forms a group, so a new chain never started if that one had no route to the base chain. An older test caught it. Answers to the poll now say that the chain is new, and the word of most members will do.

## What it costs

Copying all of a stopped cluster's directories now counts as a restore: 41 blocks with the gates shut, and older tickets void. Nothing can tell that from a backup that is one tap old.
A leader of the last release records nothing, and a first member of it still forms a group unasked.
If a survivor's group crashes between the command's first step and its record, the command has not returned success, and must be run again.
