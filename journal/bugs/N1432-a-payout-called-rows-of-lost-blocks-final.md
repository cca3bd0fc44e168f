# N1432: a payout called the rows of lost blocks final

**Found by** an internal review of the operator's tools.

**How it showed.** After the runbook's steps for a base chain that has lost final blocks, `kestrel payout` ended with 0 and `final`, and the payee had nothing.

**Cause.** A row that its record called final was never asked about again.

**Fix.** The record names the newest fixed block of its last run. If the chain lacks that, the rows are sent again, with their orders.
Asking about every row would not do, since their receipts may be pruned. A record of `8ffac259` gets its block at its next run.

**Cost.** Three calls for each run.

**Test.** `TestARerunPaysTheRowsOfFinalBlocksThatWereLost`.
