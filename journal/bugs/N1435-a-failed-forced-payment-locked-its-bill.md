# N1435: a forced payment that had failed locked its bill

**Found by** an internal review of the wallets' fixes.

**How it showed.** `transfer --order` said `wrong_layer`, even with `--insist`, though the forced payment of that order had failed for good.

**Cause.** The wallet asked what had become of its own try only if it had already told her of a failure.

**Fix.** It also asks about one that it last saw in the queue.

**Test.** `TestABillWhoseForcedPaymentHasFailedIsPaidInBaseMoney`.
