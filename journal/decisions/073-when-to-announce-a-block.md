# 073: When is a block announced?

**This still holds.**

## The problem

In the lockout drill at full size, two blocks of 361 came more than 2.5 s after the one before. The worst took 1.03 s to make, after a light one, and a block is begun at most 0.4 s early.

A profile of a base node with every lane full, at 0.4 of the full size, showed where `Chain.Mine` spent its 5.27 s in 20: 1.27 s putting the pool in order for the next block,
and 1.02 s moving the fixed bridge up by replaying the block that had just become 40 deep. The new block was complete before either, and its subscribers waited for both.
The second does not even depend on the new block's size, which is all that the miner looks at when it decides how early to begin.

## The options

- **Begin earlier.** Strangers can make the pool look fuller than the block will be. A block that is then early makes the next interval as much longer, so a lead of over 0.5 s would itself break the limit. Not built.
- **Do the two on another goroutine.** The chain is a pure machine, and the next command needs their results. Not built.
- **Announce the block first.** Chosen. `MineAndAnnounce` calls back as soon as the block is the tip. For that moment the node's view has 41 recent blocks and an older fixed one, which every reader already allows for.

It saves no work, and takes 43% off the wait. [The drill's results](../runs/drills.md#the-way-out) are of this design, and show no gain: the botnet had become harder meanwhile, and the two were not run side by side.

Two bugs hid the gain, since each kept a subscriber waiting until the command had ended: [N380](../bugs/N380-calls-that-waited-for-the-tip-held-every-turn.md) and [N383](../bugs/N383-a-heartbeat-held-up-an-announced-block.md).
