# J10: a payout could not finish a row that its account had forgotten

**Found by** reasoning, in [decision 137](../decisions/137-what-names-a-payout.md).

**How it showed.** Later payments pushed a row's order out of the payer's window before it ran. Every rerun then ended with `outcome_unknown`.

**Cause.** A closed order may have been paid, and only a follower could say that it was not. Its word is not enough to pay again.

**Fix.** The payout reads from base nodes every run of the blocks in which the row could have been paid ([decision 360](../decisions/360-a-denial-that-needs-no-follower.md)). If none paid it, the row gets a new order.

**Cost.** Such a rerun waits until base nodes show the order closed, and then reads the chain since the row was signed.

**Test.** `TestAPayoutPaysTheRowsThatItsAccountForgotAndNoOthers`.
