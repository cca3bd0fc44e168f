# N1680: a leader whose post hung gave a balance that a fallback had taken

An internal review of [N1583](N1583-a-reorg-brought-an-unseen-fallback-forward.md) found it. The replicas' link to the base nodes lost every packet of over 1,300 bytes, so they heard each header, and no post went through.
A fallback ran a rider's withdrawal ahead of her confirmed payment. For about 40 blocks the leader still gave her payee that money. It confirmed no tap.

The same review then showed it with a plain pause of the replicas, across a reorg and a fallback. As they woke, they confirmed up to 12 fares that were then dropped, in 5 runs of 17.

## Cause

Only the batcher compared the machine with the tip, and it was waiting for its post, or was busy with an older tip. The rule for a leader that is out of touch asks whether a fallback could have run unseen, and this one had been seen.

## Fix

Whenever the tip's inbox ends with a fallback, the replica makes the batcher's own comparison, before each header becomes its tip and after each command. While that calls for a rebase, it is out of date.

A leader can still answer in the moment between a fallback's block and its header, if it has the headers of all but the last seven blocks. That is by reading, and P7 allows the drop.

## Cost

A tap reads one more flag. While the inbox ends with a fallback, each header and command also copies the list of unfinalized batches. The error's words still say that the sequencer is out of touch.

## Test

`TestNoBalanceIsGivenOnceAHeaderShowsThatAFallbackHasOvertaken`. In the review's script 37 of 136 answers had been wrong, and none of 140 is now. With the pause, none of 17 runs has a wrong answer.
