# 007: Clones or an undo log for reorgs and rebases?

**This still holds.**

## The problem

Three things have to go back in time. A reorg unwinds the bridge: funds, queue,
inbox, nullifiers and payouts. A rebase unwinds the sequencer. And a snapshot needs
a still picture of four million accounts while payments go on.

The worst bugs in this field are in unwinding. A nullifier that stays set after its
payout was orphaned loses a rider's money; a deposit that stays indexed creates some.

## Options

1. **An undo record for each change.** It is the usual way, and every new field needs
   its inverse, written by hand and run only during a reorg. The records have to go
   into snapshots as well.
2. **A clone for every block.** No inverses, but at peak every page of accounts is
   touched in every block, so 40 clones are 40 full copies.
3. **Two states, and forward only.** Keep one state at the tip and one at the depth
   that no reorg reaches. To go back, clone the deep one and apply blocks again.

We took 3, for the bridge (`chain.Chain`), the sequencer (`ordering.Machine`) and the
follower. No code in the repository undoes anything, so none can forget to. A
snapshot is the deep state and the blocks above it, so restoring one runs the same
code as a reorg.

It costs executing everything twice, and a reorg executes up to 40 blocks again.
Execution is cheap beside checking a signature, and signatures are checked once.

## Making the clone cheap

Measured with 4,000,000 accounts, one run each on a busy machine:

| | time | memory |
| --- | --- | --- |
| copying the balances and nonces outright | 31 ms | 61 MiB |
| cloning a table of 1,024-account pages, copied on first write | 0.26 ms | later, a page at a time |
| indexing the keys in a Go map | 1.75 s | 384 MiB |
| indexing them in a table of positions | 0.33 s | 32 MiB |

A 31 ms stall on the sequencer would alone be three times the target for a tap, so
tables are paged. The genesis keys and their index never change, and every state in
a process shares one copy; only keys added later are cloned.

## What is left

The bridge's map of included requests and its nullifiers are cloned outright, and
grow for ever: some 100 bytes for each deposit, forced request and claim. Payments at
gates add nothing to them. With a million entries a clone is felt only by the reorg
or snapshot that takes it; with a billion they would have to move to disk.
