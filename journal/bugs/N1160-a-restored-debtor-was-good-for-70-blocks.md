# N1160: a restored debtor was good for 70 blocks

## How it showed

The model test of the gates and the office found it in G1's fix, in 17 of 120 seeds. After a restore the office called itself caught up, and a debtor good.

## Cause

A refusal makes a debt 70 blocks later, and those were counted from when the record was entered. The fix allowed for a record's wait at its gate only above two rounds, which are 200 blocks on a fast chain. With that mended, 2 of 600 seeds still failed: the backup had the upload in its log, but had not entered it.

## Fix

A record counts from the height at which it arrived, less its wait at the gate. A debt that came of the office's own collecting was left to [N1370](N1370-restored-books-called-a-debtor-good.md).

## Tests

`TestGatesAndTheOfficeKeepTheRulesThroughManyFaults`, and `TestADebtThatABackupHadNotEnteredCountsAtOnce`.
