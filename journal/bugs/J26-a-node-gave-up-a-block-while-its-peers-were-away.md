# J26: a node gave up a block while its peers were away

## How it showed

An internal review read it. On real processes, a base node that had lost its archive started while both peers were paused for 40 s. It ended as corrupt, and told its administrator to empty its directory, and so a sound Raft log.

## Cause

`Store.Recall` asked once, and took no answer for "no peer has it".

## Fix

It asks until a peer answers, and warns each time. It still ends if there is no peer, or the answer is a refusal or another block.

## Cost

Nodes that have all lost the same block now wait and warn, where they ended.

## Tests

`TestALostBlockWaitsForPeersThatAreAway`.
