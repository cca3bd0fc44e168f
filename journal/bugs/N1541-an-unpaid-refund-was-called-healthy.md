# N1541: an office that could not pay a refund was called healthy

**Found by** an internal review of the office.

**How it showed.** With 1.00 in the agency's account and a refund due, `status --check` passed in 22 of 33 samples.

**Cause.** In the payee's turn the office sends nothing, and took that for a duty that works.

**Fix.** While a refund waits for its turn, the office checks that the account covers it.

**Test.** `TestAnEmptyAccountIsReportedInEveryTurn`.
