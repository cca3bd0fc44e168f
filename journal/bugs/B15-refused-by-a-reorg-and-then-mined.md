# B15: A transaction that a reorg injected was refused, and then mined

## How it showed

The review of c93af6f found it.

An administrator's reorg injected a transfer that was also waiting in the mempool. Its sender was told `insufficient_funds`, which means that the attempt
has had no effect, and the next block took the transfer.

## Cause

The first new block refused the injected copy, and that answer went to everyone who waited for the ID. The copy in the mempool stayed there.

## Fix

A reorg gives no refusal for an ID that the mempool holds when it ends. Whoever waits for it gets the answer of the block that deals with it.
That also covers a transaction which the reorg evicts and then admits again.

## Cost

None. Blocks and the mempool are as before.

## Tests

`TestWhatAReorgRefusesIsNotMinedAfterwards` in `internal/rules/chain`.
