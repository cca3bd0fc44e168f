# J13: a drop that is forgotten opens a second gate

## How it showed

The protocol admitted it, and an internal review showed it on the sequencer's machine, not on real processes. A fare opened a gate and was dropped. Four more rebases dropped half a million payments each.
After a top-up the same ticket opened a second gate, and was charged once.

## Cause

No batch holds a dropped plain request, so only the bounded book of drops keeps its attempt.

## What is left

No fix has been tried. The machine could doubt every admit of a plain nonce up to the last expiry that it has pushed out. That changes what replicas compute.

## Tests

`TestADropThatMillionsHaveFollowedOpensNoSecondGate`, marked.
