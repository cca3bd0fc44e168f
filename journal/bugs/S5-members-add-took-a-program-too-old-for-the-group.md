# S5: `members add` took a program that was too old for the group

## How it showed

An internal review of the operator's tools added a machine with `a67a205` to a group at level 2, with one member down. The newcomer halted at the first entry that it could not read. Two of four were left, so nothing could commit, not even its removal.

## Cause

`checkAdd` took a node that answers for one that can vote. `Replace` had the same gap, and removed a member before it checked the newcomer at all.

## Fix

`checkProgram` refuses a newcomer that does not support the highest level that any node of the group reports, with `not_upgraded`. It refuses a node of another role, chain or number at the newcomer's address, with `wrong_chain`.
`Replace` calls it before it changes anything. It also refuses a retired newcomer at once, which a later reading found that it did only after the removal.

## Tests

`TestANewcomerThatCouldNeverVoteIsRefusedBeforeAnyChange` and `TestARetiredNodeReplacesNobody`.
