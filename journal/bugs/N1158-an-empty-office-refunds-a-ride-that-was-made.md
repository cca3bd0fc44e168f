# N1158: an empty office refunded a ride that was made

## How it showed

An internal review of the gate's fixes found it on real processes. She was charged at one gate and passed at another. A day later the office lost its disk, and refunded her.

## Cause

Gates delete whole segments, each in its own time. The first still had her tap, and the second no longer had her passage.

## Fix

The first fix guessed from the books' age and the tap's. It forgot that age at a restart, and missed a tap that the backup had.

Now a gate notes what it deletes, and tells each run of the office. Books that lack that segment store the range of expiries, and refund no ticket in it ([390](../decisions/390-what-restored-books-may-say.md)).
We took that to replace the guess by age, and a review showed otherwise: a gate that has been retired says nothing. So the books also store each absence of over a day, and once a gate shows that they went back, refund no tap that was by then 25 hours old.
A sibling: old books took a gate that had called lost ones for silent all that time, and gave it up an hour after the restore. Its day now begins with the restore.

## Cost

A rider who was kept out over a day before such a loss, and not yet refunded, must ask the agency.

## Tests

`TestEmptyBooksRefundNoChargeWhosePassageMayHaveBeenDeleted`, `TestEmptyBooksThatRestartAtOnceRefundNoRideThatWasMade`, `TestRestoredBooksRefundNoRideAtAGateThatHasDeletedItOrIsSilent`,
`TestEmptyBooksRefundNoOldRideAtAGateThatKnowsNothingOfIt` and `TestAGateTellsEachRunOfTheOfficeWhichPassagesItHasDeleted`.
