# B1: The command line said "final, failed, had no effect" of a payment that was made

## How it showed

The review of c93af6f found it.

Anyone could copy a forced payment from the queue and take it to a gate, or copy a posted fare into the queue. One run paid, and the other failed with `nonce_used`.
With no follower, `status` and `force pay --wait` reported the failure and ended with status 1, so a rider or a script paid again. A forced payment that had failed for want of money
was still called failed after a gate had taken it. `send` said that paid bytes had "not taken effect", and that bytes which had failed for good were waiting in the queue.

## Cause

A base node finds a request by its ID only in the queue, and the wallet took that one receipt for the request's fate. `send` did the same with the answer to its own copy.

## Fix

One success is a request's fate. A failure is its fate only if no other run succeeded (`internal/wallet/fate.go`). The wallet now says so only if:

- a base node shows the nonce as unused, or shows that another request of this wallet used it; and
- if the nonce is unused, the request has expired by the rollup's final clock, or the operator answers that it has not confirmed the bytes. A confirmation outranks a failure.

Otherwise the status is `unjudged`, with the code in `run_failure`, and a wait ends with status 4. The request is noted as declined all the same, so its repeat cannot be charged beside it.
`send` looks for an earlier run when it is refused with `nonce_used` or `expired`, or is answered with an old queue entry. A line of `history` or `watch` says "this run failed".

An internal review of the first fix found that with only `--base`, a request that failed and was then taken at a gate was still called failed for 40 blocks. A base node's state is that old, and its answers are the same
as if nobody had taken it. Waiting does not close the gap, since a gate can take the bytes during any wait. So an operator that was not asked now counts as one that is silent. A follower's word alone does not give status 1 either.
A failure that is given while the bytes are still valid is `provisional`, and says that it is of one run.

The review also found two more ways to exit status 1 for a payment that was made, and both now give 4. `send --force` said `expired` of bytes that a gate had taken just before they expired.
And with only `--base`, `status` said `not_found` of a payment that this very wallet had just had confirmed.

An internal review of that fix, on real processes, found that `force burn --claim` then ended with `not_found` and status 1 for an unjudged burn, though a gate had taken the same bytes. It now ends with 4
(`TestAForcedBurnWithNoClaimYetIsNotCalledUnknownToTheChain`). A failure on a follower's word is also marked as provisional.

## Cost

Some true failures now end with status 4 and not 1: when the operator is silent or not named, until the request has expired, or when another wallet asks after the nonce has been used. A failure takes two more questions to a base node,
and a wait for a forced request also asks the operator. The JSON has one more field, `run_failure`.

## Tests

In `test`: the three `…IsNotCalledFailed`, `TestAStrangersCopyDoesNotMakeAPaidFareLookUnpaid`, `TestTheWalletDoesNotCallAForcedPaymentFailedThatAGateTook`, `TestSendDoesNotCallAPaidPaymentUnpaid`,
`TestSendAfterAForcedPaymentHasFailed` and `TestAFailureIsTheFateOfARequestOnlyWithProof`.
The review added `TestACommandDoesNotEndAsRefusedForWhatItCannotKnow` and `TestAFailureSaysThatTheBytesCanStillBeCharged`. `TestBaseNodesAloneDoNotCallFailedWhatAGateHasJustTaken` and `TestBaseNodesAloneCallFailedWhatHasExpiredUnused` have only base nodes.
Four tests wanted a failure from base nodes alone, which was the bug. Three now name a gateway too, and want the same. The fourth has no operator, and wants status 4 with the same code in `run_failure`.
