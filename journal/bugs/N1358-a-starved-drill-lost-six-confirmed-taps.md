# N1358: a starved `outage-backlog` lost six confirmed taps

Seen once, and not explained. It has no test.

## How it showed

At `3e1a4ecc`, on a machine with a load of over 400, 6 of 291 confirmed taps did not become final. Five fallbacks had overtaken their batches. The drill does not say whose they were, or whether their status was `dropped`.

## What was tried

| | Runs that lost a tap |
| --- | --- |
| As it is, up to five at once on two cores | 0 of 8 |
| The sequencer stays paused for 40 more blocks after the reorg | 0 of 2 |
| For 110 more | 2 of 2, with 23 and 24 taps, and 104 fallbacks |
| The sequencer is stopped for most of each second or so | 0 of 2. In two more, that undid the drill's own pause |

The drill's deadline is 192 blocks, so a batch that is off the chain for 80 can be overtaken by a cheat's burn. That is P7's exception, and N1240. It is the likely cause, but the failed run had far fewer fallbacks than those that were made to fail.
