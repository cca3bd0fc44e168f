# N1647: a repeat with `--order` that learnt nothing let the next pay again

**Found by** an internal review of N1640's fix, on real processes.

**How it showed.** A bill's answer was lost. `force pay --order` ended with status 4, since its order was closed. Her next repeat, with no flag, drew a new order: 40.00 for 20.00.

**Cause.** That fix guarded what `status` and `history` note. The answer to a send marked the bill unpaid too, and a later try hid an earlier one.

**Fix.** The one function that notes what she is told keeps a mark, `unsettled`, on a bill that has been without a verdict. Only N1640's rule takes it off, and it holds for all the order's tries.

**Cost.** The outbox has one more optional field. If such a bill is then declined, purchases with no flag stop until a base node shows that, in some 40 blocks.

**Test.** `TestARefusalOfItsNamedRepeatDoesNotSettleABill`.
