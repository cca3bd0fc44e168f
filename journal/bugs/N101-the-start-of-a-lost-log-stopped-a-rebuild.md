# N101: The start of a lost log stopped a rebuild for ever

## How it showed

An internal review of the operator's tools replaced a replica, and then emptied the replicas in turn, as the runbook allows. The newest was still copying the old log when the others were emptied.
No leader was ever elected, and neither `excuse` nor `vouch` helped.

## Cause

The copied part was the best log left, so everyone's minimum fell to it. It ended before its holder had become a member, so the holder could not campaign, and nobody else could reach the minimum.

## Fix

Where a group may start from nothing, a member sets its log aside and starts again empty if a complete re-poll shows one of two things:

- It is no member by its own log, and no member holds as much. Such a member now re-polls even if it has recovered.
- It started empty, the log that it was copying is on no disk, and its part ends before the last change of members. Going on from that could bring back members that are all retired.

Ignoring that disk would not do: its holder has applied entries that the new group will not have. The log is given up in one durable step, its files are renamed to `discarded-*`, and `kestrel sequencer` starts again in the same process.
Base nodes never do this.

## Cost

Any unposted payment in that part is lost with the rest, which P7 allows once most disks are. A sequencer's directory may hold one old log beside its own.
A replica that restarts in the middle of such a copy knows only the old members, like one on a backup. It names the retired ones, which have to be excused; if they are half or more, it has to be emptied. The runbook says so.

## Tests

`TestTheStartOfALostLogDoesNotStopARebuild`, `TestRandomRebuildsAfterReplacements`, and `TestAPowerCutLeavesALogWholeOrSetAside`.
