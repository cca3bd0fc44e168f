# N1485: a withdrawal that went back to its sender was called paid

**Found by** an internal review of the commands, on real processes.

**How it showed.** On a full chain, `withdraw --to --claim` ended with 4. Its repeat ended with 0, and `status` said `claimed`, though the payee had nothing.

**Cause.** Only the command that sent a claim asked whom it had paid, and `--claim` turned the answer into `outcome_unknown`.

**Fix.** The status of a claimed burn asks too, and has `returned`. A wait for it, or another claim, ends with `account_limit`. Lines of `history` and `watch` have no such mark.

**Cost.** One more call, and a search of the burn log if the payee has no account.

**Test.** `TestAWithdrawalThatWentBackIsNeverCalledPaid`. `TestHistorySaysThatAWithdrawalWentBack` is marked.

## Ended

A burn is now called claimed in one place, which first asks whom the claim paid. So `status`, `history` and `watch` agree.
