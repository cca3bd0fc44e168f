# N1527: a drill's censor confirmed before its fence

**Found by** the simulation, at seed 52001062.

**How it showed.** All disks were lost, and the operator was then told to censor the queue. It confirmed a plain payment, a lost batch became final in the place of its own, and the payment was left out. Below level 3 its status is `records_lost`.

**Cause.** That switch overruled every reason to pause, and so also the wait for the fence ([N130](N130-a-lost-batch-undid-later-confirmations.md)). An honest sequencer refused the same tap.

**Fix.** No drill overrules that wait.

**Test.** `TestACensorTooWaitsForItsFence`.
