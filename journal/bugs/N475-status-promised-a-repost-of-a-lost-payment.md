# N475: `status` promised that a lost payment would be posted again

## How it showed

A tester in an internal review lost the sequencer's disks, and had a reorg drop a payment's batch. 650 blocks later `kestrel status` still ended with 0, and said that it "is posted again".
P7 says that its status is `records_lost`. A vendor would wait, where he should send the bytes again before they expire.

## Cause

A follower reports `reverted` for ever. The wallet looked at the operator's denial only if nobody had any report.

## Fix

If the best report is that a reorg took the batch of a payment or burn, and the operator has lost its records, `status` says so and ends with `outcome_unknown`.
If the operator merely knows nothing of it, as it does a day later, the state stays `reverted`, and the advice is to send the same bytes again. A wait that has already begun gives that advice in both cases.

A line of `watch` or `history` asks no operator, and is as it was. The wallet's page already sends such a payment again.

## Cost

None.

## Tests

`TestStatusPromisesNoRepostOfAPaymentThatTheOperatorHasLost`, in `test`.
