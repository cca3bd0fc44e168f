# N1691: a refund stayed stuck after the archives were back

An internal review of the operator's tools found it on real processes. Both archives were unmounted when a refund fell due whose order the payee's account had forgotten. It was withheld until the office was restarted.

## Cause

The office remembered for ever that no base node had the blocks, as in [N1690](N1690-a-short-stop-left-a-fare-unsettled-for-good.md).

## Fix

It asks again after 1,800 blocks, and goes by the old answer meanwhile. Each try ends at the first block that nobody has.

## Test

`TestARefundGoesOutOnceTheBlocksThatExplainItsOrderAreBack`.
