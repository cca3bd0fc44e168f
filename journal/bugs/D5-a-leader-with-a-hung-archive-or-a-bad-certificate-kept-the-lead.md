# A leader whose archive hung, or whose certificate had expired, kept the lead

## How it showed

The review of c93af6f found it.

A base leader whose archive hung made no block for 400 block times, and said that it was ready. A sequencer's leader whose certificate had expired, or whose date was wrong, shut every gate.
Both had two sound peers.

## Cause, fix and cost

They are those of [A3](A3-a-leader-that-could-not-work-kept-the-lead.md): one rule has a leader that cannot do its job give way to a peer that can.

## Tests

`TestALeaderWhoseArchiveHangsGivesUpTheLead` and `TestOneExpiredReplicaDoesNotShutTheGates`, on real processes. No test sets a machine's real clock wrong.
