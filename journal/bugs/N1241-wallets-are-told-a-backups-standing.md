# N1241: a restored office that hears no gate tells wallets its backup's standing

## How it showed

An internal review of the office's fixes found it. A rider ran up a debt after the backup was taken. The office was restored, no gate reported, and 100 blocks later it told her that her standing was good.

## Cause

A gate that is silent for 20 blocks is not waited for ([decision 340](../decisions/340-how-an-office-knows-that-it-was-restored.md)). If all are silent, nothing tells the office that its books went back.

## Fix

It is open, and no fix has been tried. Her standing is right again once the gates report.

## Tests

Expected to fail: `TestRestoredBooksThatHearNoGateTellNoDebtorThatSheOwesNothing` in `internal/office`.
