# 058: How is a reorg kept from speeding up the chain?

**This still holds.**

## The problem

Riders count on deadlines taking time, so a production chain refuses `Hurry`. But a reorg may add 8 blocks, and nothing limited reorgs: the administrator passed 900 blocks in 220 ms.

## The options

Only the last was built.

- **No growth on a production chain.** A fork that wins by being longer is the usual reorg, and the promises are stated for it.
- **Pause for the blocks gained.** That is 16 s without a block, and blocks must keep their pace.
- **Compare headers' times with the clock.** No rule reads those, and the nodes' clocks need not agree. A leader with a slow clock could stop the chain.
- **A debt in blocks.** Each block of growth makes the next 16 intervals a sixteenth longer, 2.125 s in place of 2. A reorg is refused if its growth would bring the debt above 8 blocks.

The debt is one height in the replicated state, so a new leader or a restart cannot lose it, and every node refuses alike. The chain is never more than 8 blocks ahead of the clock.
After the largest growth, the next must wait 128 blocks. A reorg without growth is never refused for this, and a development chain has no debt.
