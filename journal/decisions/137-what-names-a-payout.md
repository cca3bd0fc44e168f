# 137: What names a payout, so that it is safe to run again?

**This still holds.**

A payroll of 50,000 took 27 hours by `deposit --to`, and could not be run again after a crash.

Each row gets an order, counted from one draw on each layer, and the terms of all rows are synced before any is sent. A later run keeps no account of what was answered. It sends the same bytes, and the chain repeats its answers.
The wallet's outbox could not hold them: it is rewritten whole for each request, and takes 4,096.

The hard part is knowing that a run *is* a repeat. None of the rivals was built, since each has a counterexample.

| A payout is known by | It goes wrong when |
| --- | --- |
| its file's name | the file is saved as `payroll (1).csv`, or next month's has the same name |
| a hash of its bytes | one row is added, or the sheet is sorted, and everybody is paid again |
| each row, for ever | next month's rows are the same, and nobody is paid |
| an order, from which the rows count | another machine runs it after the new riders' accounts have opened. Rows then change layers, and are paid on both |
| **a name in the wallet** | the wallet is lost. The manual says so |

With no name, the same rows in any order are the same payout. A list that only overlaps an unfinished or recent one stops and names both flags, as a payment with no verdict does.
A payout remembers every list that it has had. With only its last, an internal review could pay the first again after a day.

**A shuffled reorg can close orders unpaid.** Counted orders that are mined out of order leave more gaps than the window keeps. Such a deposit gets a new order, but only once a base node shows the old one closed for good, and none of its requests on the chain.
Nobody trustworthy can show that of a payment on the rollup, so there the row is reported, and never signed anew.

## Measured

`BenchmarkPayout`: a million accounts, 2 s blocks, 2,000 other payments a second, and a tenth of the rows new. The machine had 32 cores and a load of about 60.

| Rows | Three runs, s |
| --- | --- |
| 50,000 | 2.1, 1.9, 3.1 |
| 500,000 | 16.5, 15.9, 25.5 |
