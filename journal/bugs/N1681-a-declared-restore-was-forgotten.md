# N1681: a restore that was declared, and not yet recorded, was forgotten

**Found by** an internal review of the operator's tools, on real processes. [Decision 117](../decisions/117-disks-that-have-gone-back.md) had admitted half of it.

**How it showed.** Two replicas lost their disks, and the third lagged. `kestrel members restored` let the empty ones in, and ended with an error, since the base chain was away and no loss could be recorded.
After a power cut, or a vouch for the third, none ever was. Four tickets then opened a second gate, through a gateway that had lost its disk too.

**Cause.** A copy stays a copy until the loss is recorded, but a disk that began empty passed for a kept one at its next start. And since N1523 a vouch took back any loss that the survivor knew of.

**Fix.** A replica that is told `restored` during its restart poll first marks its directory as a copy, in the file that already says so. A vouch takes back no loss that has been declared to that replica since it started.

A second review restarted the survivor, and then vouched for it though it lagged. That vouch is believed, as any mistaken one is (N1523), and the tickets opened a second gate.
Nor does an unfinished command leave a trace on snapshots of whole volumes, which join by themselves. That is B10: the command has said that it must be run again.

**Cost.** A power cut within a second of a command that succeeded can record the loss again. Short of that restart, whoever has run `members restored` can no longer spare the gates with a vouch. On a file system that keeps no times of birth the mark counts for nothing, as any copy's does, so the command must still be run until it succeeds.

**Tests.** `TestAPowerCutHidesNoRestoreThatWasDeclared` and `TestAVouchTakesBackNoLossThatHasBeenDeclared`.
