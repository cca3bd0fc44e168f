# N1433: a wait gave up on a payment that was final

**Found by** an internal review of the clients under faults.

**How it showed.** `pay --wait final` was cut off for over half an hour. Once it was back, 4 of 8 commands ended with 4, saying that the base chain had not borne the payment out.

**Cause.** The wait read the chain's height, and gave up without asking about the payment again.

**Fix.** It asks three more times.

**Test.** `TestAWaitThatWasCutOffAsksAgainBeforeItGivesUp`.
