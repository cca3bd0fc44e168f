# How does a running cluster take a new release?

**This holds in part.** Upgrading in place holds. Levels are gone ([572](572-which-releases-run-together.md)).

## The problem

Every format was tested for equality, and every writer wrote the newest. So a release that changed the sequencer's format had to empty its replicas, and the runbook
shut the gates for about 120 blocks to do that safely ([N474](../bugs/N474-the-runbook-emptied-the-replicas-too-soon.md)). An internal review measured 233 s.
A release that changed a rule needed a new chain. Orders change both. No test had ever run two releases together, or opened a stored directory.

## Options

| | Gates shut | A way back | |
| --- | --- | --- | --- |
| Stop, empty and start, as before | 233 s | the same again | cannot change a rule |
| Each node converts its files when it starts | while a whole group is stopped, since old and new apply one log | none, from the first node on | not built |
| A replicated level, which rises by itself once every member is new | no | ends at the last restart, before anyone has watched the new program work | not built |
| **A replicated level, which a command raises** | no | until the command | chosen |

The level is a group's own affair. The rules change by a transaction instead, the first appointment ([121](121-the-administrators-side-of-an-appointment.md)), so that followers and `replay` learn it from the chain alone.

## Details that were decided

- **The mark comes first.** A directory's `identity` is raised before anything new is written. A crash then leaves old files under the new mark, which the new program reads.
  The other order would let the old program misread new files. The old program needed no change: it already refuses another identity, and prints both.
- **Finalize asks every listed node,** not only the group's members, and takes silence for a no. A member that the cluster file has retired, or does not list, is a no too.
  The cost is that one dead follower must be retired first. The command checks this, and the nodes do not: the old program tells its peers nothing of levels.
- **Each party raises its own group.** One command raises whichever groups it has a token for, and names the rest.
- **The next step is no problem of health.** The loop that rolls a cluster waits for `status --check`, so a mixed cluster has to count as healthy.
- **`kestrel up` mines the blocks** that it would wait for. On a directory that the old `up` had just made, it was ready in 2.5 s, where 65 blocks take 130 s.

## Figures

`go test ./test -run TestAClusterOfTheLastReleaseUpgradesUnderLoad -v -count 3`. Ten processes, 50 ms blocks, and three riders who each tap again 5 ms after an answer.
The runs had 5,422, 5,726 and 5,614 taps. None failed, and each became final at the position that it was promised. They ran on 8 cores of a machine whose load was 100 to 235 on 32,
so the first row is the noise. This is a light load: nothing was measured at the peak.

| The longest wait of a tap, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| before the upgrade | 8 | 27 | 23 |
| followers and gateways roll | 18 | **321** | 32 |
| the sequencer rolls, with a step back and an emptied member | 20 | 59 | 60 |
| base nodes roll, likewise | 22 | 30 | 33 |
| the levels rise | 10 | 21 | 24 |
| orders come on | 16 | 23 | 48 |
| the sequencer rolls, **without moving the lead first** (three more runs) | 310 | 323 | 312 |

So the manual keeps the step that moves the lead. We did not find the cause of the one wait of 321 ms. It is as long as an election, though no replica was stopped then.

## The stored files

`test/testdata/released.tar.gz` is 1.2 MB. We meant to give its nodes free ports, but a group's addresses are in its log, so the test needs fixed ones.
Certificates would have expired in two years, so the test issues new ones. The page's storage and a backup file that runs are in `web/test/released.test.ts`, which starts on the old program's own pages.
