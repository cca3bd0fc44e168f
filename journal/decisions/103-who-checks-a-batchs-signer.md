# 103: Who checks a batch's signature, now that the key can change?

**This still holds.**

## The problem

Base nodes verified every signature before a transaction reached the replicated machine, against the one key in the genesis. With appointments the right key depends on the fork and the block.
A batch can be checked under one mandate, wait in the mempool or be orphaned, and be offered to a block under another. A thief's batch would then land after the appointment that dismissed him,
and a successor's would survive a reorg that undid hers.

## The options

1. **Check ahead, and carry the key that passed** with the transaction. The machine compares keys. But that key must then be in Raft's commands, in snapshots and beside every recent block, and those formats
   may not change until a group is upgraded. Not built.
2. **Check ahead, and empty the lane when the mandate changes.** That misses orphans, injected transactions, and a batch that is between its check and the log. The planted bug `old-key-still-posts` is this
   design, and the search finds it.
3. **The bridge checks,** wherever it judges a batch or an appointment.

## The choice

The third. It costs one signature for a batch at its precheck, its submission, its block and its replay, and a block has a few batches and at most 256. Nothing new is stored, and `replay` and reorgs get the rule with no code of their own.
Base nodes still turn away forgeries ahead of the machine, but only to spare it. The lane is emptied too when the key changes, since batches that wait for a parent that never comes would hold its room for 16 blocks.

Appointments have a lane of one a block. Its precheck verifies the owner's signature, so nobody else can occupy it.

- An appointment may not name the fee account as sequencer, as a genesis may not. Neither may make one key both sequencer and owner: whoever stole it could appoint himself for good.
- The bridge keeps the last 256 mandates, to say which is final and to answer an appointment that is sent again. Keeping all would let a cold key add 5 MB a day to every node's memory.

## Where the mandate and A are stored

A chain with no appointment must be written as protocol 3 wrote it. We meant to add a section at the end, but a checkpoint lies in the middle of three other formats, each of which would have needed a section of its own.
Instead a value that no chain can have (a clock, or a count of paid burns, of 2^64 − 1) announces the new fields where they belong. No caller changed. `lab/scenario/testdata/protocol3` holds blocks, receipts,
a snapshot and a checkpoint that `a67a205` wrote, with nonces of 2^63 and more in batches and in the queue, and today's code must give the same bytes.

No header can commit to A, since headers may not change. A proof does not depend on it. Whoever executes onwards from a checkpoint compares it with the mandate from the base nodes whose headers it already trusts.
