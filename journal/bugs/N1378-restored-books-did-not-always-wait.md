# N1378: restored books did not always wait

## How it showed

An internal review of the fixes of N1327 and N1373 found four ways round the wait for a silent gate, on real processes. Three gave its debtor standing, and the second refunded a ride that was made.

## Cause

1. A fresh backup of an old office took a gate that it had never heard for one that had been silent all that time.
2. Refunds waited only for the gates on the list, though the office knew that it was short.
3. A gate whose edition the backup had was sent the changes.
4. A restart forgot that the books had gone back.

## Fix

The books store a loss until they are whole, and count every gate's silence from the run that noticed it. Until then no gate gains standing, and a short list holds refunds.

## Cost

After a restore, a gate that had been given up is waited for again.

## Tests

The four that name N1378 in `internal/office/silent_test.go`.
