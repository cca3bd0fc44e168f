# N1696: a fare that nobody can look up hid that no gate reaches the office

**Found by** an internal review of N1692, whose fix caused it.

**How it showed.** With two such fares and no gate calling, `status` named only the fares.

**Cause.** The office gave the first of its faults, and that one can last for good.

**Fix.** It gives both.

**Test.** `TestAFareThatNobodyCanLookUpHidesNoSilenceOfTheGates`.
