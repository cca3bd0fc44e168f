# N1604: one refund hid another's failure

An internal review of the fix of [N1541](N1541-an-unpaid-refund-was-called-healthy.md) found it, in the office's test world. The account covered a refund of 0.10 and not one of 2.75, and the office was healthy whenever it had last looked at the smaller.

## Cause

Any batch of refunds that met no error ended the whole duty's trouble.

## Fix

It ends only once 70 blocks have passed with no failure. By then every refund that failed has come up again.

## Test

`TestARefundThatCanBePaidHidesNoneThatCannot`.
