# G10: a gate's journal never arrived

## How it showed

Internal reviews found it on real processes. Over 28 kbit/s, 572 KB crossed and no tap arrived. After 150 runs of `kestrel ride alice | kestrel gate`, none did either.

## Cause

Each upload was 256 KiB, all or nothing, and the connection's ping timed out behind it. Each start adds a segment, and a gate asked about every one from the oldest, within the 2 s of its last report.
Such a gate also ended before it had fetched the standing or settled a fare, and never deleted a segment.

## Fix

A piece begins at 8 KiB, halves after a failure and grows after a success. A gate notes on disk how far the office's present run has had its journal, and deletes empty segments.
`Gate.Finish` does each chore once before the command ends. At first it had 2 s in all, which an office 700 ms away used up; it now goes on for up to 10 s while the office answers. A download of the standing is given up when it stalls for two minutes, and no longer after ten in all.

## Cost

A backlog takes five more uploads. With the network down, a gate may take some seconds more to end.

## Tests

`TestABacklogCrossesASlowLink`, `TestAGateThatRunsOnceForEachScanHandsInItsJournal`, `TestAGateThatRunsOnceForEachScanLearnsTheStandingAndSettles` and `TestTheStandingMayTakeLongToCome`.
