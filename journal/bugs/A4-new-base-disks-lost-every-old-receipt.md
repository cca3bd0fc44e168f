# A4: Replacing the base disks one at a time lost every old receipt

## How it showed

The review of c93af6f found it.

Each base node was given an empty disk in turn, with every wait that the runbook asked for. Afterwards `kestrel status` said `unverified`
of a payment that it had called `final`, and said so for ever. All three nodes were ready, and had every block.

## Cause

A node wrote a receipt only when it executed the block. A snapshot skips blocks, and the backfiller fetched those blocks but not their receipts.
An old disk, a lost or damaged file and a failed write left the same holes. Nothing counted them, so nothing showed that the last copy was about to go.

## Fix

**A table knows its gaps** (`internal/base/receipts`). A gap opens where a snapshot skips records, a write fails, or a read or the new scrub finds damage.
The whole table is in doubt after a failed sync, or if its file has shrunk. There are at most 24 gaps, and beyond that the nearest two are joined, which only costs reading.
They are saved in a note after each sync, so that a start need not read terabytes. With no sound note, as on a disk from before this fix, the table is read through once.

**A fetcher closes them** (`internal/base/receiptfetcher.go`), on a goroutine of its own and 256 KiB at a time. It reads the piece first, and then takes what is still
lacking from each peer in turn. What no peer can give it makes again, by executing the archive from the genesis on one core, once the burn log is whole.
That alone would have been simpler, but one flipped bit would then cost the execution of the whole chain.

**A node with a gap is not ready,** and neither is one that has found a hole in its archive, since a receipt is read from its block. `kestrel status` gives the reason,
and `kestrel_base_missing_receipts` and an alert count the receipts. The node votes, and serves exits and claims, as before.

`GetReceipts` now answers `unavailable` for a receipt that is on its way, as `GetBlock` does. It says `missing` only while the archive is being executed. That can take long, and
callers then still get the other receipts of their call.

## Cost

- **Format.** Each table has a new note of 404 bytes, `NAME.gaps-1`. The tables are unchanged. The first start after this fix reads them through, and is not ready meanwhile.
- **Protocol.** Base nodes have one new call, which sends a private format and is metered like a block's piece. No header commits to receipts, so a copied one is the
  peer's word, guarded by its checksum and the chain's identity. A node already takes a whole snapshot on a peer's word.
- **Availability.** An emptied node is ready later, after 20 more bytes for each request. A call that needs a receipt which is on its way waits for another node. A node stays
  unready while it lacks a block that no peer has.
- **Speed.** The scrub reads up to 2.6 MB a second. Making receipts again takes a core and a copy of the accounts, checks every signature, and starts over after a restart.
  On a busy chain it can take about as long as the blocks took to make. That is arithmetic, and was not measured.

Damage that nobody has read yet does not show in readiness, just as with blocks. The archive can still make up for it.

## Tests

The three tests that showed the bug all remain, and pass: `TestAFinalPaymentStaysFinalWhenEachBaseDiskIsReplaced`, `TestAFinalPaymentStaysFinalWhenEveryBaseMachineIsReplaced`
and `TestAFinalPaymentOutlivesNewBaseDisks`. These are new, in `internal/base`:

- `TestReceiptsComeBackFromPeers`: an old disk, an empty one, missing files, a file cut short, a flipped bit, and a lost archive.
- `TestReceiptsThatNoNodeHasAreMadeAgain`: lost on every node, left with holes by an earlier release, and damaged at the same place on every node.
- `TestANodeThatLacksReceiptsIsNotReadyAndServesExits`, `TestOneMissingReceiptKeepsANodeFromBeingReady`, `TestTheScrubFindsDamagedReceiptsThatNobodyReads` and `TestAPeerSendsAPieceOfItsOwnChainsReceipts`.
- `TestATableKnowsItsGaps` and `TestNoRecordIsLostUnnoticed`: failed writes and syncs, power cuts, and the bound on gaps.

`TestABaseNodeSaysWhatBecameOfEachRequest` required a node that had lost its table to say `missing`. It now requires the right receipts from that node.
