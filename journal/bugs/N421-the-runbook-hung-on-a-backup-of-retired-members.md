# N421: the runbook hung on a backup whose members were mostly retired

## How it showed

Internal reviews of the runbook put back a backup from before two of three machines were replaced. Both cases were repeated on real processes.

- By "Only a backup of the base chain is left", the empty nodes never asked for a vouch, and after one the backup's node said `no leader is known`.
- For the sequencer the runbook said "empty that disk too". After that the two other replicas still waited for the retired members.

## Cause

A backup has the members of its day, and a group needs a majority of those. An empty node learns them from it, and keeps them until it is restarted. The runbook left out the steps for both.

## Fix

Only the runbook changed. With half or more of a base backup's members retired it says to regroup, and with fewer to excuse them and replace them again. For the sequencer it says to restart every replica.

The excuse has to wait until every node is asking. One given as soon as the backup's node asked left the two empty ones waiting in 1 run of 8, until it was given again.

## Cost

None. The nodes still do not find their way out by themselves.

## Tests

`TestRunbookOnlyABackupFromBeforeAReplacement`, `TestRunbookOnlyABackupOfMembersThatAreMostlyRetired` and `TestRunbookASequencerBackupOfMembersThatAreMostlyRetired` follow the new steps.
They pass on the code as it was. The old steps were run by hand, and had no leader 6 s after the vouch and 20 s after the emptying.
