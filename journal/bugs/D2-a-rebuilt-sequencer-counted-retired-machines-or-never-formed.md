# D2: A rebuilt sequencer counted retired machines, or never formed

## How it showed

The review of c93af6f found it.

After one replica had been replaced, the runbook's rebuild from empty disks made a group of four members on three machines. `kestrel status`
said healthy, and one failure shut every gate. After three replacements the group had six members and never elected a leader.

Replicas that were emptied one after another, and not at one instant, all waited for ever for an entry that no disk held.

## Cause

The first membership was every replica in `cluster.json`, retired or excused or not. Nothing compared a group's members with the file.

The first emptied replica heard of the old log from the last one before that was emptied. It passed that on as its minimum log position,
which counted as proof that the group existed, and a minimum never fell while most disks were empty.

## Fix

- Retired replicas are not polled for, and neither they nor excused ones are in a new group. `kestrel status` is `degraded` while a retired node is a member.
- In a group that may start from nothing, nobody takes a minimum from an empty disk, and a re-poll lowers it to the best disk that is left.
  An empty member that finds every disk empty forgets the old group and polls again, even if it had joined Raft. That is as safe as a restart,
  since it has acknowledged nothing. The new group forms once no member waits for the old log.
- Random rebuilds then found that a late answer from a member's earlier incarnation could split a new group in two. Such an answer is now asked for again.

## Cost

A sequencer that has lost most of its disks goes on by itself in more cases, which P7 allows. The base chain still waits. `vouch` is refused
for an empty replica of the sequencer, where it only made things worse. No format changed.

## Tests

On real processes: `TestARebuiltSequencerOutlivesOneMachine`, `TestARebuiltSequencerOutlivesOneMachineAfterAReplacement`,
`TestTheSequencerRebuildsOnceEveryMachineHasBeenReplaced` and `TestReplicasThatAreEmptiedInTurnRebuild`. On the core: `internal/raft/core/rebuild_test.go`,
with `TestRandomRebuilds`. `TestAssess` has the retired member.
