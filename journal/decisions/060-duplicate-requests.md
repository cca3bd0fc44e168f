# 060: How does a base node detect a duplicate request?

**This still holds.**

## The problem

The rules no longer hold request IDs ([050](050-bounded-rules-state.md)). A forced payment that failed for want of money has not used its nonce, so
anyone could copy it from a block and force it again until a top-up paid it. A node must therefore look in its index before it pools a forced request. But the
pool is replicated and the index is not: one node's may be behind, damaged or being made again, and every node must still make the same blocks.

## The options

None of these was a matter of speed, so only the last was built.

- **Look in the index inside Apply.** Simple, and wrong: a node whose index is behind would have to stop applying, for hours after an empty start, or make other blocks.
  It also puts 41,000 reads of the disk a block on the one goroutine that everything waits for.
- **Put the index in the snapshot.** Then it is never behind. But the snapshot grows by 7 MB a block for ever, which was half of the growth that we set out to end.
- **Look before proposing, and trust that.** There is a race. A node looks, and is paused; the same request goes through another node and is mined; 64 blocks later the chain
  forgets it; the first node wakes and proposes it.
- **Look before proposing, and say how far the look went.** The command carries the proposer's fixed height. If the chain has forgotten any block above that by the time the
  command is applied, then whatever might be in such a block gets `unavailable`, and is sent again. That depends only on replicated state.

## The decision

The last. `TestACheckThatTheChainHasOutrunCountsForNothing` plays the race, and fails without the height. The height is the fixed one and not the index's, because the look also
covers the chain's memory. So a command has 24 blocks to arrive however far the index lags, as long as it has all that the chain has forgotten.

Three more things follow.

**The chain waits for an index that is keeping up, and never for one that is not.** With no backpressure, a flood that outran the index would put every node behind at once, and `GetExit`
would be unavailable everywhere. With backpressure always, a node with an empty disk could apply nothing until it had indexed the whole history. So the indexer holds the newest 16 fixed blocks.
If the oldest is the one that the index needs next, the chain waits. Otherwise the oldest is dropped, and the index reads the archive until it meets them.

**Most transactions never reach the disk.** A transfer whose nonce is fresh, an exit that signs a recent height, a claim of an unpaid burn and an account's first forced request cannot be in a
forgotten block. That is also what lets a node whose index is behind go on taking exits and claims.

**The burn log is believed only up to a root.** A snapshot has settlement's burn root but no burns, so a node fetches the gap from peers, and serves nothing until its log leads to that root.
If that were all, a lone node with one bad sector, or three nodes of which two were still fetching when the third lost its disk, could never again prove an old burn, although the
archive held everything. So while no peer helps, the node executes its archive from the genesis on one core, and keeps the burns. That is slow on an old chain, and it is never lost.

## The nullifiers

They are rules' state, so they cannot be behind. They are a bit a burn in pages of 4 KiB, with 16 MiB in a direct-mapped cache and the rest in a file that has no name and is never synced. A claim costs 67 ns
in order, and 0.75 µs when every one misses the cache, among 2 billion burns with the file in the page cache (`go test ./internal/ledger/nullifiers -bench Claim`). So a cleverer cache would save nothing that matters.
A checksum alone would pass a write that the disk has lost, which is an old page that says "unpaid"; so each page has a count of its writes in memory, a byte for 32,736 burns, which goes into its checksum.

For a snapshot, a page that changes before it has been written is first copied to a second file. A list of the claims since the capture would have been simpler, but grows for as long as the disk is slow.

## What is left

`GetRollupAccount` reads the state tree, which has no clones, so it waits while one block is executed and hashed. It does not wait for signatures, or for the blocks behind that one.
`Submit`'s check of nonces must not wait at all, so it reads a clone of the state that is taken every 8 blocks.
