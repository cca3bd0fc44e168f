# N1641: the second repeat of a bill that waited for a block paid again

**Found by** an internal review of N1584's fix, on real processes with no fault.

**How it showed.** `transfer --order` timed out in the base nodes' pool. Her first repeat stopped, and her second drew a new order: 40.00 for 20.00.
Of a forced payment in the queue, she was not told that it had been taken.

**Cause.** "Not found", and any status that was neither a success nor a setback, counted as an answer that she had heard.

**Fix.** The rule of [N1640](N1640-a-reverted-bill-was-paid-again.md).

**Tests.** Its table, and `TestABillThatIsNotFoundStopsEveryRepeat`.
