# N311: a disk of a lost history outranked the group that had gone on without it

## How it showed

An internal review of the fix for [N258](N258-a-woken-base-node-served-the-abandoned-chain.md) had a group go on from an old disk, by a vouch, an excuse or a backup. It then woke a frozen member, or put one member on a later backup.

- With a higher term, that one was elected. Both sound replicas gave up their logs, and 60 of 63 confirmed payments were lost. Both sound base nodes halted, or had their logs overwritten by its snapshot.
- With the same term, there were two leaders, and a base node served the abandoned chain for good. A replica spliced the two logs, and a balance then depended on who led.

## Cause

The group went on from the old disk's term, and so used again the terms of the history that it had lost. Raft tells logs apart by nothing else.

## Fix

A member that does not find most of its group recovered joins in a term no lower than the latest start, in milliseconds, of itself and the peers that answered. That is every time that a group
can have lost anything, and a leader that lacks such a majority has nothing to lose by it. All take the same start, so that the last to join does not depose the first leader.

A fixed leap would not do: the lost history may have made one too. Nor would a leap only after a vouch or an excuse, since replicas cannot know that they are on backups.

## Cost

Terms are now numbers of 13 digits, and the dashboard counts their changes. An answer to a poll has eight more bytes, within version 3 of the peers' protocol.

It rests on clocks, though nothing that held before does. If one was once far ahead, or all are far behind, the leap is too short, and the old fault can come back.

## Tests

`TestABaseNodeThatWakesAfterAVouchDoesNotOutrankTheGroup` and `TestABackupOfALostHistoryDoesNotOutrankTheSequencer` on real processes, and `TestAMemberLeapsToTheLatestStartUnlessMostAreRecovered`.
The simulation and the random histories of `internal/raft/core` now give each start a time. The review's 16 cases pass.
