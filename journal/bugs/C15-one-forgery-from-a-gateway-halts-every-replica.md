# C15: one forgery from a stolen gateway halted every replica

## How it showed

In the review of c93af6f a gateway passed on one forged payment. It was confirmed, and every replica halted 66 blocks later. No forgery became final.

## Cause

The sequencer trusted its gateways to check signatures, and learned otherwise only when its root differed from the chain's.

## Fix

The leader checks the signatures in each batch before it sends it. At a forgery it rewinds to the batch before, with `Rewind.Forged`, logs an error, and counts a rebase for `why="forged"`.
In that rebase every replica checks all that it runs again, and drops each forgery as `bad_signature`. To name only the forgeries that the leader had found would have left those
in the open batch, and a thief who kept sending could then have kept every batch from being posted. The abandoned batch never left the replicas, so taps do not wait for a reorg's depth.

To check taps before they are ordered would confirm no forgery at all, but would put a second verification into every rider's wait. A thief can lie to gates in any case.

## Cost

The leader verifies every signature once more, on its `workers`, and a batch is posted that much later. A long backlog takes longer to post. At peak the sequencer's CPU rose from 105 to 128 µs a payment, [with all the other fixes](../README.md#bugs) of the time.

Until the key is revoked, the thief can cause a rebase in each block. Each executes the unfinalized batches again, and taps get `unavailable` meanwhile. A payment that spent forged money is dropped,
and one can be declined for money that a forgery took. `Rewind` and snapshots have a new field, within format 4.

## Tests

`TestAForgeryFromAGatewayHaltsNoReplica` and those of `forgeries_test.go`, in `internal/sequencer`. Three older tests there need a forgery on the chain, and now go round the check to post one.
`TestRunbookAGatewayHasPassedOnAForgery`, in `test`, does the same to real processes. `TestRunbookANodeHasHalted` halted real replicas with a forgery, so it now builds them with this check taken out.
