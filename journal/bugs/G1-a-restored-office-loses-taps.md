# G1: a restored office loses taps

Open, as are R2, G8, G9 and the office's parts of G6 and G7. None has a marked test yet.

## How it showed

An internal review of the office restored books from before a change of fare. Taps at the newer fare were dropped for good, gates kept that fare, and the backup's standing was published as new.

## Cause

The office knows only the prices in its books and its settings. It keeps the backup's serial if the terms are the backup's, and gates hold a higher one. It answers before gates have sent again what it lacks.

## An unfinished attempt

[G1-attempt.patch](G1-attempt.patch) is not applied, since it changes the books' format and has not passed its tests. Delete it with the fix.

| | What it does | What was seen, once each |
| --- | --- | --- |
| G1 | Gates keep and show each signed agency file. Unknown prices are set aside. Each start signs a new serial, and catches up first | The review's three cases pass on real processes |
| R2 | Each fare keeps how far it has been searched | A unit test passes. A refund still waits for ever if its blocks were pruned before any search |
| G6 | Forces fares with no follower | A unit test passes, and real processes still show the bug. The cause was not found |
| G7 | A fair quota of 128 MiB for uploads | The review's case passes |
| G8 | Reads `gates.csv` through `sheet` | The review's three cases pass |
| G9 | Publishes with no base chain | That case passes. A slow clock was not tried |

With it, `TestRepayingADebtRestoresStanding` fails: the office says `unavailable` just after a restore. The offline drill, the race detector and the pages' tests were not run.
