# N440: the procedures for a stolen key left it trusted

## How it showed

An internal review of the operator's tools followed "A gateway has passed on a forgery" word for word, and kept a thief at the old address with the old key. A follower went on
relaying the wallet page's payments to him, and the page got his false confirmations, while `kestrel status` said `healthy`.
After "The sequencer's key is stolen", and even after `members replace`, both gateways opened a stream to the retired replica, which had the higher term. A false confirmation was not shown there.

## Cause

Revocation is by restart. The first procedure restarted only the replicas, and the second nothing. A follower's relay tried the gateways that it knew at its start, and looked for others only when those failed.

## Fix

The first procedure restarts the followers too. The second restarts the gateways at once, replaces the member, and then restarts the other replicas and the followers.
Besides, a follower that takes its gateways from the cluster file calls none that the file now retires, with no restart. A gateway still heeds a revocation only from its next start.

## Cost

A follower that relays payments reads the cluster file up to once a second, and may find an added gateway a second later than before. If the stolen replica leads, the gates are shut from step 2 until another does.

## Tests

`TestAFollowerStopsRelayingToARetiredGateway` and `TestRunbookTheSequencersKeyIsStolen`, on real processes.
