# N105: A replica outside its group was told to wait

## How it showed

An internal review of the operator's tools rebuilt the sequencer with one machine excused, and then started a new one at its address. It said `waiting for a leader` for ever, for which the documents said to wait. The group ran on two.

## Cause

The new group had left it out. `kestrel status` said that a node was no member only if the node gave no reason of its own, and the runbook lacked the step.

## Fix

`kestrel status` goes by the leader's members, and names `members add` and `replace`. The runbook has the step.

## Cost

None.

## Tests

`TestAReplicaOutsideItsGroupIsToldToBeAdded`.
