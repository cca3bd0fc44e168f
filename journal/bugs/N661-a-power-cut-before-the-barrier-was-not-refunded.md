# N661: a power cut just before the barrier moved was not refunded

## How it showed

An internal review read it in the code. If a gate lost power after it had written `Opened`, and the rider went to the next gate, she was told `already_used`, and the books said that she had ridden.

## Cause

The office passed over `Passed` records. The tests and the drill had her wait for the same gate, which lets her through.

## Fix

A paid fare whose ticket has expired, and that no journal shows as `Passed`, is charged and kept out, and is refunded like any other.

## Cost

A gate cannot move its barrier and write its disk at once. If the power fails between the two, she rides and is refunded: the agency loses at most one fare for each cut.

## Tests

`TestARiderIsRefundedIfThePowerFailedBeforeTheBarrierMoved`. The rider who is let in later, in `TestARiderWhoWasKeptOutIsRefundedOnce`, now has the `Passed` record that a real gate writes.

## The second passage

This is ended for a barrier that answers, by an ID for each opening ([decision 560](../decisions/560-when-has-a-barrier-had-an-opening.md)). For one that only reads it is unavoidable, and is stated as a limit: one passage for each cut. The rest of this section is the argument.


The same ticket also opens that gate once more: it did in 19 of 100 tries, on a busy machine, when the reader of `open` killed the gate at once. Take a cut just before the barrier reads `open`, and one just after. The gate can have written nothing between the two, so its disk is the same.
The first demands that she gets through or is refunded, and the second that she does not. Only a barrier that remembers can tell them apart. The page does (`TestAPageThatOutlivesItsGateReportsThePassage`), and a pipe cannot.

We tried writing `Passed` first. `TestAPowerCutNeverLeavesARiderChargedAndRefused` then fails, since the rider bears the loss, so that was undone. `TestAGateThatDiesAsItsBarrierMovesOpensNoSecondTime` now has a barrier that remembers, and cuts the power on both sides of its move.

A second review tried to refute this, and could not. The two tests cut the power at the same point, inside the call that works the barrier, and demand opposite verdicts of the same disk. These ways round it were reasoned about, and not built.

| | |
| --- | --- |
| Note "about to tell", and after a crash stay shut and refund | It is the only way to open at most once. But a rider who never passed is then charged and refused for a day, and one who did is still refunded, so the agency loses the same fare |
| Have the kernel note the write to the pipe, as `sendfile` does in a mapped offset | It would outlast a kill, but no power cut, and a line in a pipe has not moved a barrier |
| Ask the operator or the office | Neither sees the barrier |

The first was later run in its simplest form, in which a gate stays shut for any opening of an earlier run. The marked test passed, and three others failed. In two of those a rider who was charged never got through, so it was undone.
