# N970: an attempt that paid could be told `spent` while its ticket lived

## How it showed

By reading, while the table of attempts was being shortened ([296](../decisions/296-which-attempts-a-replica-keeps.md)). No run met it, since it took 22 Mi later admits.

## Cause

Once a passage was forgotten, a gateway compared the attempt with the one in the posted batch, and took any difference for another gate's. There are two other reasons for one.

- A rebase had undone the payment, and the queue or an adopted batch had run it again. The chain then holds no attempt.
- The batch was signed by a former key that the leader no longer had.

## Fix

An attempt that no batch holds is kept apart, until its ticket has expired, and ordinary fares do not push it out.
The machine lists its former keys, and a leader that lacks one which may have posted the payment says `outcome_unknown`.

Attempts from before an upgrade is finalized cannot be told apart, so all of the last 22 Mi are kept for a ticket's life.

## Tests

`TestAnAttemptThatNoBatchHoldsOutlastsAnyNumberOfOthersUntilItExpires` and `TestAReplicaThatLacksAFormerKeyCallsNoAttemptSpent`, in `internal/sequencer/ordering`.
