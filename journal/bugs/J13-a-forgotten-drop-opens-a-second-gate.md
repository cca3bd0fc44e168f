# J13: a drop that is forgotten opens a second gate

## How it showed

The protocol admitted it, and an internal review showed it on the sequencer's machine, not on real processes. A fare opened a gate and was dropped. Four more rebases dropped half a million payments each.
After a top-up the same ticket opened a second gate, and was charged once.

## Cause

No batch holds a dropped plain request, so only the bounded book of drops keeps its attempt.

## Fix

At level 3 each drop also leaves a trace with its sender, as a forgotten refusal does. Once the book has filled, an admit that it lacks and that matches such a trace is `too_old`. A collect is still paid.
The book of declines that a rebase undid had the same fault, and a gate charged the try. It leaves the same traces.

## Cost

Up to 24 bytes for each account. After a book has filled, another old ticket of the same sender can be `too_old` too.

## Tests

`TestADropThatMillionsHaveFollowedOpensNoSecondGate`, and `TestAnUndoneDeclineThatManyHaveFollowedIsChargedAtNoGate`.
