# N381: one goroutine did all the work of full lanes, and had little time to spare

## How it showed

An internal review of [D13](D13-p9-and-p10-were-never-shown-at-full-size.md) traced a base node in `drill lockout` at full size, on a busy machine. The goroutine that applies commands was
at work, or waiting for its decoders or its lock, for 4.4 s of 6, though the lane of claims was mostly empty. Decoding took 0.9 s of that. Nothing enters the mempool meanwhile, and no block is begun.

## Cause

A node decoded every transaction twice: to check it, and again when its own proposal came back. And a block went through the lanes one after another, twice, and then replayed the block that it had fixed.

## Fix

A node keeps its proposals until they have an outcome, and takes a command with the same bytes from there. Other members' commands are decoded as before.

The lanes are chosen from side by side, which only reads, and their refusals are then answered in the old order. After the announcement, the lanes are tidied beside the fixing of the oldest block.
Blocks and results are the same as before.

The two were not measured apart from [N380](N380-calls-that-waited-for-the-tip-held-every-turn.md), nor on a quiet machine. With the first three lanes full, a block took 0.43 to 0.67 s before, and 0.29 to 0.65 s after, at a higher load.

## Cost

A node holds the decoded form of up to 16 MiB of proposals for longer.

## Tests

`TestANodeDoesNotDecodeItsOwnProposalAgain` and `TestAProposalStandsInOnlyForItsOwnBytes`, in `internal/base`, and `TestABlockIsTheSameHoweverItsWorkIsShared`, in `internal/rules/chain`.
