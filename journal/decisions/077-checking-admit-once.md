# 077: How does bench check that a fare opens one gate?

**This still holds.**

**The problem.** P11 says that only the attempt that executed a payment is told to open. The chain does not record attempts, and bench believes only the chain
and what its gates were told. Counting confirmations is not enough. It misses a gate that opens for a payment which a collect executed, or whose own answer was lost,
and it is wrong after P7's exceptions, when a payment can really be executed a second time.

**Options.** Only the last was built.

| | Against it |
| --- | --- |
| Ask the sequencer which attempt it was | The checker would believe the thing that it checks |
| At most one confirmation for each payment, with no exceptions | Fails an honest run that loses the sequencer's disks |
| Two confirmations are fine if their positions differ | A payment that is executed afresh after lost disks can get the same position, and does in a workload of two rows |
| **Look for a sign that another row had executed it** | Blind for a rider who could have run out of money, in a run with cause to rebase |

Every row is an attempt of its own. The signs are another admit's confirmation, a collect's that came before the row was sent, and a block that held the payment by then.
The other direction is checked too, since a sequencer that said `already_used` to everyone would keep P11: that answer needs some row that can have executed the payment.

**A wrong guess.** That second rule first held that a row which was declined had never executed its payment. With admits added to *frozen-operator* and *edge-of-overdue*
it fired once in each, in 254,000 rows. Both fit one story: a resend executed the payment and its answer was lost, a rebase dropped it, the resend's retry was declined, and the admit
was told `already_used`, as the sequencer says of a dropped payment. Both checkers now allow that, if the payment could have failed and has a second row that was told something else.

**A rider can pay and stay shut.** If her confirmation is lost and the retry comes after finality, it is `spent`. That is the design, so the check allows it, but only then,
or after lost disks or a rebase. It counts as an infinite wait. It happened to 11 fares in the 251,201 rows of *rich-chaos-1*. With 2 s blocks it takes over two minutes; with the 20 ms blocks of most tests it takes 1.3 s. So the tests that expect
exact answers use slow blocks and then hurry the chain, and the test of 42,000 fares in a second still collects.

**It can fail.** Against a sequencer that ignored the purpose (S9), bench reported 1,200 violations for the 1,200 extra showings of `TestOneGateOpensForEachFareThroughFailovers`,
and the Python checker 322 of `P11.once` and 170 of `P11.copied` in its *specimen*. The old example gate opened for a fare copied from a block, and with no sequencer
also for an unknown key and an expired fare (`TestTheExampleGateOpensForNoStranger`).
