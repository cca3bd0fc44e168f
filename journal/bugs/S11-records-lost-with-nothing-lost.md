# S11: `records_lost` with nothing lost

## How it showed

An internal review of a cluster's record saw it after a thief's batch (J14), and with two disks of three spoilt ([N1230](N1230-records-lost-from-a-leader-that-lost-nothing.md)). It also saw followers trail without saying so.

## Cause

Every batch that the machine never held counts as a loss. A follower answered from up to four blocks back, unless the answer was a denial.

## Fix

- A plain fare that a rebase leaves out in doubt ([N476](N476-a-thiefs-final-batch-looks-like-a-backup.md)) is `dropped`, which the machine knows to be true. It was `records_lost`.
- Every read of a follower waits until that has executed a tip that it asked for during the call. `promisecheck` no longer allows row 48 any lag.

## Cost

The first needs level 3. A follower that keeps up at the peak is about two blocks behind, and its reads then wait that long. We did not measure that.

## What is left

The thief's batch. `promisecheck -faults stolen-key -seed 560100 -rate 200 -duration 10s` breaks row 32 in 5,616 of 10,444 checks. We built a rule that ended that, and undid it, since it let a fare open a second gate
([decision 385](../decisions/385-a-thief-or-lost-disks.md)).

No other rule can. A thief has the key and the program, so he can run a real group from empty disks. His batches are then those of an honest stand-in, which may have opened a gate for a ticket and never posted it.
The returning replicas see only the batches. So to judge that ticket after a theft is to open a second gate after a stand-in. Only an administrator's word could tell the two apart, and she cannot know which gates the other group reached.

Below level 3 the first fix does not apply, since replicas of both releases must compute the same state. Seed 53000121 of the simulation shows that after lost disks, and passes if the rule is made to apply at every level.

## A second attempt

A stand-in from empty disks doubts every ticket that is older than itself, so it can have admitted none. We therefore had the machine doubt only what is dated after the last block that it saw before the unknown batch.
An older ticket then got its verdict after a theft, and the tests of lost disks, backups and thefts all passed. `records_lost` stayed, since an ID has no date.

But a stand-in on snapshots of the volumes knows of no loss, and does admit older tickets. With that history one fare was confirmed at two gates, so it was undone. `TestAGroupThatThawsOpensNoSecondGateForAnOldTicket` keeps the history.

## Tests

`TestAPlainFareThatIsLeftOutInDoubtIsReportedAsDropped` and `TestAFollowerThatTrailsGivesNoOldBalance`. `TestAThiefsBatchIsNotTakenForLostRecords` and `TestAFareThatIsLeftOutBeforeTheUpgradeIsReportedAsDropped` are marked.

## On version 5

On version 5, nothing says `records_lost`, and an unused ticket works (`TestOnVersion5AnUnusedTicketWorksAfterLostDisks`).

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestAThiefsBatchCostsAFenceAndNoTicket`.
