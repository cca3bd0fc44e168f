# N411: a replica that started just before a base outage confirms nothing until it is over

## How it showed

The internal review that found [N410](N410-a-new-leader-could-not-see-the-fence-in-a-base-outage.md) saw it by reading, and the test below shows it. It was not run with real processes. Nothing is lost, and no answer is wrong.

## Cause

After a start, a replica confirms nothing until it has replayed its log and found its processed entries on the chain (N121). If the queue has grown since those, that takes a final header.
Since [N313](N313-an-old-disk-serves-abandoned-blocks.md), a base node with no majority gives none. So if the outage begins after the replica's first tip and before that check, and it then leads, the gates stay shut.
One that starts during an outage hears no tip, and never did confirm.

## Fix

None. The header is older than any that the replica has heard, and it has no hash to check one against. To take a lone node's word would undo the check: a node of a lost history would vouch for the lost entries.
What is left to try is to follow parent hashes down from the tip, as a base node's backfill does, which takes 64 headers or more and a way for clients to ask for them.

Bringing base nodes back ends it. A replica that has run for longer is not affected.

## Cost

None, as nothing has changed.

## Tests

`TestAReplicaThatStartedJustBeforeABaseOutageConfirms`, in `internal/sequencer`, is expected to fail.
