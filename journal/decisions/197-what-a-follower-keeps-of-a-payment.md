# What does a follower keep of a payment?

**This still holds.**

## The problem

It kept a slot of 165 bytes and an index pair of 18, in one file for ever: 20 TB a year for a national network. A history ran only from the newest receipt, so one old day cost all that came after it.
Nothing had a time or a balance, and no payment could be found by its order. The target was 30 bytes beside the 93 that a fare takes in its block.

## Options

Only the last was built. The other sizes are arithmetic.

| | Bytes a fare | |
| --- | --- | --- |
| Point into the base nodes' blocks | about 25 | A final receipt would need a base node, and none keeps an orphaned block |
| Keep each block as it came, and point into it | 93 + 28 | Every read hashes a request to learn its ID. A block of claims is 50 MB of proofs that nobody reads again |
| Equal slots of 80 bytes, and an annex for rare records | 97 | |
| An index entry for each party, in place of links | 87 | Twice the merging. [024](024-follower-history-index.md) tried it |
| **Keep each block with IDs in place of signatures, and the links among its requests** | **79.7, measured** | |

A follower has checked a signature before it records anything, and no answer holds one. So its copy of a fare is some 56 bytes: the ID, two account numbers, the amount, the order and the attempt.
The other 24 are two links (6), sizes, flags, outcomes and checksums (4), and two index pairs (14). That split is arithmetic. The whole is less than the block alone.
The price is that a follower cannot stand in for an archive, as it could not before.

## What else was decided

- **Anchors, for reading forward.** Every 64th record of an account holds its balance, and is in an index by account and address. Any place in a history is then under 64 links from an anchor,
  and so is the balance there. Stretches between anchors are read on many cores. The count lives in six spare bits of the account's head.
  Choosing anchors by a few bits of the ID would need no count, but a payer could then sign so as never to have one.
- **An index pair takes under 8 bytes, not 18.** Names have 48 bits, and a page holds differences in as many bits as it needs. A larger run has closer names and wider addresses, so the size does not grow with it.
- **Four indexes.** A large payee's anchors share one name, and push their neighbours off their pages. That made searches by ID four times slower in 024, so IDs have an index to themselves.
- **Segments are cut by size, not by block,** so an address says which file it is in, and a start opens only the newest.
- **A time is the header's, and may go back.** A running maximum would be simpler to search, but one producer whose clock said 2099 would date every later block so.
  Each block notes where times last fell, and a search looks in each rising stretch.
- **A read that fails is not damage.** One `EMFILE` used to replay the chain from its genesis.

## Retention

With `--keep`, a floor moves up a block at a time. Files are deleted only after a checkpoint with that floor is stored: whole segments, and runs whose greatest address is below it. A balance is worked back from a later anchor, so it needs nothing old.

- **Claims stay.** A block is read once more as the floor passes, and its burns and claims go into an index that is never pruned, at 8 bytes each. So do the burn log, and 34 bytes a block.
- **A block must be old by its time and by its depth.** Either alone would prune everything after a wrong clock, or after a chain had stood still.
- **An unknown ID cannot be refused as `pruned`,** since every payment is unknown until it is posted. The answer says how far back the follower looked. The wallet, the pages and the office compare that with the request.
  On a real chain it keeps at least three lives of a ticket, so that a gateway need not.
- **A merge does not filter.** A run goes when all of it is old, so the indexes may hold a few times what is kept, at 15 bytes a fare.
- Damage still costs a replay from the genesis, which base nodes serve from their archives.

## Measurements

[199](199-staging-the-follower.md) has what this gained alone, beside the later changes.
