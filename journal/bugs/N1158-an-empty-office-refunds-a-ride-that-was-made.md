# N1158: an empty office refunded a ride that was made

## How it showed

An internal review of the gate's fixes found it on real processes. She was charged at one gate and passed at another. A day later the office lost its disk, and refunded her.

## Cause

Gates delete whole segments, each in its own time. The first still had her tap, and the second no longer had her passage.

## Fix

Books that have gone back by over a day sign no refund for a tap that comes again when it is older than gates must keep. It stays `kept_out`. Keeping journals for longer would only move the day.
The office knows its books' age only in its first run after the restore. If that ends before the gates have reported, it refunds as before.

## Cost

A rider who was kept out over a day before such a loss, and not yet refunded, must ask the agency.

## Tests

`TestEmptyBooksRefundNoChargeWhosePassageMayHaveBeenDeleted`. It replaces a marked test of the gate alone, which asked that such a tap never be sent.
Expected to fail: `TestEmptyBooksThatRestartAtOnceRefundNoRideThatWasMade` in `internal/office`. With one start she stays charged, and with two she is refunded.
