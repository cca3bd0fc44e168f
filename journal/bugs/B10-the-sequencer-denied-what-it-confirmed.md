# B10: the sequencer denied what it had confirmed

This is partly fixed.

## How it showed

After a rebase that dropped over a million payments, the oldest were `not_found` and not `dropped`. A payment that was dropped for certain, and then forced
during another outage, stayed "dropped, certain" though it was final. After lost disks, a confirmed payment that is on no fork is `not_found`.

## Cause

The book of drops held a million writes, and the backlog may be six million. A rebase from a checkpoint reviewed only provisional drops, though a certain one's bytes stay valid.

## Fix

The book grows, at each rebase, to a million more than all that this could drop. A drop records its sender and nonce, and a checkpoint in which that nonce is used
turns it into `nonce_used`, about which a gateway asks a follower. Other certain drops keep their reason.

## What is left

After lost disks the answer is still `not_found`. Its text no longer says that the payment was never confirmed, but that is no fix. The sequencer can know that it has
rebuilt, and should answer `outcome_unknown` for a while. Its callers must change with it: a gateway turns that code into `unavailable`, the client then retries, and the
web wallet sends a lost payment again only on `not_found`. A second passage for such a fare, and the charging of a tap declined before the loss, have not been tried.

## Cost

The book can take 180 bytes for each payment of the largest rebase, and does not shrink. A drop is 16 bytes larger, and snapshots change within format 4.

## Tests

`TestEveryDropOfALargeRebaseIsReported`, `TestACertainDropThatWasForcedLaterIsNotReportedAsDropped` and `TestACertainDropKeepsItsReasonPastACheckpointThatCannotHoldIt` pass.
`TestAConfirmationLostWithTheDisksIsNotDenied` is expected to fail. All are in `internal/sequencer`.
