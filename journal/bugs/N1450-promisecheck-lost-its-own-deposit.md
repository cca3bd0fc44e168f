# N1450: promisecheck blamed the cluster for a deposit that it had lost

**Found by** an internal review of the core, in one run.

**How it showed.** The first fault was a reorg of 39 blocks, at block 54. The office was then stuck at refunding, row 56 was called broken, and no more faults came. CI's runs could have met it.

**Cause.** The checker sent the office's first deposit once, and the reorg dropped it.

**Fix.** It sends the deposit again after each such reorg, until it is 40 deep.

**Test.** No lasting one. In a build that ordered such a reorg at once, the office had 500.00 with the fix, and no account without it. `TestLandSendsAgainWhatAReorgDrops` tests the resending.
