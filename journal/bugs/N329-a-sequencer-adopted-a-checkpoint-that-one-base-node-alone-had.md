# N329: a sequencer adopted a checkpoint that one base node alone had

## How it showed

An internal review of the fix for [N332](N332-a-base-node-served-results-that-it-alone-had-computed.md) flipped one bit of an idle account's balance in a base node's memory, and emptied the sequencer's replicas.
The leader rebased from that node's checkpoint. Twelve seconds later all three replicas halted at their audit, and the base node ran on. No false confirmation was seen.

## Cause

A base node hashes an account only when it changes, so it did not notice. `GetCheckpoint` did not wait for the votes and sent no root, and the sequencer only decoded what it got.
The review also read that a node gave a refilling peer the receipts of blocks that were not yet agreed.

## Fix

`GetCheckpoint` waits for the votes on its block, and sends the hash of that block's commitment. The sequencer's leader hashes the checkpoint before it replicates any of it.
If that differs, it logs the node's address and asks the next. A peer is given receipts only up to the newest agreed block.

The base node does not hash again: any stranger could then make it hash every account, and on a large chain that would outlast a client's limit on silence.
So the damaged node still sends its false state, which fails the check, and it halts only when that account's leaf is next hashed.
The hash is that node's word, so this catches damage and not a lie. What no commitment covers is not checked: the waiting entries, which the sequencer does not ask for, and the mark of those processed.

## Cost

A checkpoint is one round of votes later, or `unavailable` after 2 s. The leader hashes every account once more for each checkpoint that it fetches; that was not measured.
`GetCheckpointResponse` has a new field. A sequencer refuses the checkpoint of a base node from before it, so it cannot rebuild until one is upgraded. `client.Base.CheckpointWithoutQueue` takes a function that accepts or refuses.

## Tests

`TestARebuildingSequencerRefusesAFalseCheckpoint`, in `internal/sequencer`. In `internal/base`, `TestANodeServesNoResultThatItAloneHasComputed` and
`TestACheckpointComesWithItsCommitmentAndOneThatIsRefusedIsAskedOfAnotherNode`.
