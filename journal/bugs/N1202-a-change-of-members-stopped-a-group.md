# N1202: `members add` and `remove` could still stop a group

## How it showed

An internal review of the operator's tools added a base node with a full disk while one member of three was down, and blocks stopped for good. It also removed the only replica that had the sequencer's key.

## Cause

The checks asked only whether a node answers.

## Fix

A newcomer counts towards no majority, nor does a member that has yet to apply its own admission. `add` refuses a full disk. `remove` of a running member needs a ready one that stays, and `lead` refuses a node that could not take over. A replacement makes its checks before it excuses anybody.

The cost: with one of three down, `replace` works and `add` does not. A group of one must count on its second member; only learners in Raft would change that, and they were not tried.

## Tests

`TestAGroupIsNotLeftToAMemberThatCannotServe`, `TestAMemberThatHasYetToGetTheLogMakesNoMajority` and `TestAReplacementIsRefusedBeforeAnybodyIsExcused`. `TestAMemberThatIsCutOffFromItsPeersCountsAsSilent` demanded the unsafe addition, and now demands its refusal.
