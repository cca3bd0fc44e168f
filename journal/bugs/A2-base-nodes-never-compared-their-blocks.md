# A2: Base nodes never compared their blocks, so any difference was silent

## How it showed

The review of c93af6f found it.

With [A1](A1-restarted-node-made-other-blocks.md), one node of three served other final blocks and roots than its peers for ever, and all three said that they were ready.
The runbook said that such a node halts.

## Cause

Raft gives every member the same commands, and nothing looked at the results. A Mine command named its parent only by height and fork.

## Fix

The obvious one is to put the parent's hash in Mine. But if the leader is the one that differs, that halts the two sound nodes and keeps the wrong one.
Their disks may also acknowledge many commands before their machines reach the first, and an acknowledgement says nothing about a result.

So each member puts its own results in the log, in a fourth command, Attest: the hashes of its blocks, and of settlement's results, that are not yet agreed.
The roots are compared by themselves because a header records them only when they are final already. Every machine counts the votes (`internal/base/machine/agreement.go`).

- A height is **agreed** once most members have attested to one hash for it. The count follows from the log alone and is in snapshots, so a node that has gone wrong gets the
  same count. The first majority in the log binds, whoever leads afterwards and whatever a member says later.
- A node whose own hash is another halts, leader or not, with exit status 5. It writes a file named `diverged`, and does not start on that directory again.
- The tip may not pass a **ceiling**: 40 above the agreed block, and 64 above the agreed roots. A Mine names its tip, so its proposer checks that. A Reorg does not, so it carries the ceiling.
  The votes behind a ceiling come earlier in the log, so every node has compared a block and its roots before it makes the block that finalizes them.
- A reorg lowers the agreed block to the fork, and votes name the fork that they are for. The deepest reorgs with growth fix up to 8 blocks as they make them, and no node answers until those are agreed.
  If a snapshot carries a node past the votes on such blocks, it compares its archive with the snapshot's chain.
- A snapshot is finished only once the blocks and roots in it are agreed. The first version lacked this, and a test caught it on a busy machine: during a dispute the leader that differed compacted its log,
  the third member came back to that snapshot, voted for a block that it had only copied, and halted the sound one.
- An internal review then found that a snapshot could still carry a node past the votes on its roots. One that went away during a dispute came back ready, and served as final a receipt that its peers did not have.
  So a node notes the last result of each unbroken run of its settlement (`internal/base/store/results.go`). It compares that with the snapshot, or else with the header that records it once it has fetched that, and halts if they differ.
  At first it answered meanwhile, and the note was not synced, so after a power cut it could be older than the receipts. Tests of the store showed both.
  Now the headers are compared before the seam closes that withholds those receipts, and the note is synced before any receipt is written. That costs settlement one sync for each block that has requests.
- While two members differ and no majority has decided, no block is made, and every node is not ready and says who differs about what. It still serves blocks that are fixed and agreed.

A block that is not yet agreed is served, as one that a reorg may replace. So for the few milliseconds until the votes are in, a node that differs can give an answer about its tip that the group does not share.
The mempools are not compared. A member that is filled from a leader's snapshot inherits its mempool, and may later make the same block from it. The group then still has one chain, and `kestrel replay` checks that it follows the rules.

## Cost

- **Availability.** Blocks need most members to compute them, where they needed only their disks. If the leader alone keeps up, as when one member is dead and another replays a long log,
  the chain stops after 40 blocks, or once the others' settlement is 24 blocks behind. Deadlines count blocks, so none runs out meanwhile. With one member away, a difference between the other two stops the chain until it is back or replaced.
- **Speed.** Each member adds up to two commands of about 100 bytes to the log for each block. A reorg, and reads after the deepest ones, may wait for one round of them. This was not measured at full size.
- **Formats.** Commands of version 2 have the new kind, and snapshots have a new version. As with A1, an older data directory is refused. A directory has one more small file, `results-1`, which is written for each block.

## Tests

`internal/base/agreement_test.go` plants a difference by giving one honest node other parameters: in a block and in the roots, on the leader and on another member.
`TestANodeThatDiffersHaltsBeforeAnythingIsFinal` compares what all nodes serve after every block, starts the halted node again, and then follows the runbook.
`TestTwoMembersThatDifferStopAnsweringUntilTheThirdDecides` moves the lead and orders a reorg during a dispute. `TestALeaderFixesNoBlockThatItAloneHasComputed` stops the others' machines and lets their logs go on.
`TestANodeWhoseRootsDifferedHaltsThoughASnapshotSkipsTheVotes` takes the node away during the dispute, with and without a restart.
`TestASeamStaysOpenIfTheHeadersAboveItRecordAnotherResult` and `TestNoReceiptOutlivesAPowerCutWithoutTheNoteOfItsResult` are in the store.
The rest cover votes across a reorg or a change of members, a replayed log, and the blocks that a reorg fixes.
