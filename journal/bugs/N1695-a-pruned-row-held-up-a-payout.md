# N1695: with one base node down, a pruned row held up the rest of a payout

**Found by** an internal review of [N1690](N1690-a-short-stop-left-a-fare-unsettled-for-good.md), whose fix caused it.

**How it showed.** A row had been paid and its receipt pruned, and another had been declined. While one base node of three was down, each rerun ended with 4 and did not try the second again.

**Cause.** The audit's new error, for a node that may keep the receipts and does not answer, ended the whole run.

**Fix.** Such a row is paid if a follower shows that, and otherwise stays unknown by itself. The payout's own record counts only once every base node has answered.

**Test.** `TestAPayoutGoesOnWhileOneBaseNodeHasPrunedARowAndAnotherIsDown`.
