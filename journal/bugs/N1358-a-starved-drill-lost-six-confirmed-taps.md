# N1358: a starved `outage-backlog` lost six confirmed taps

## How it showed

At `3e1a4ecc`, on a machine with a load of over 400, 6 of 291 confirmed taps did not become final. Five fallbacks had overtaken their batches. The drill did not say whose they were, or whether their status was `dropped`.

## What was tried at first

| | Runs that lost a tap |
| --- | --- |
| As it is, up to five at once on two cores | 0 of 8 |
| The sequencer stays paused for 40 more blocks after the reorg | 0 of 2 |
| For 110 more | 2 of 2, with 23 and 24 taps, and 104 fallbacks |
| The sequencer is stopped for most of each second or so | 0 of 2. In two more, that undid the drill's own pause |

The drill's deadline is 192 blocks, so a batch that is off the chain for 80 can be overtaken by a cheat's burn. That is P7's exception, and N1240. It was the likely cause, but the failed run had far fewer fallbacks than those that were made to fail.

## Cause

The drill now names each lost tap's rider, its receipt and status, and what ran her burn. It keeps the sequencer paused until it has itself seen a fallback, so to starve the drill lengthens the outage.
We stopped the drill and its followers at that moment:

| Stopped for | Taps lost | Fallbacks | Her burn was run by |
| --- | --- | --- | --- |
| 4 s, or only the followers for up to 5 s | 0 | | |
| 4.8 s | 19 | 2 | the sequencer's own rebase, 5 to 25 blocks before it was overdue |
| 5.2 s and 6 s | 18 each | 2 and 5 | mostly the rebase, and otherwise a fallback |
| 7 s | 14 | 9 | a fallback, in the four that we read |

At 5.5 s the reorg came so late that it dropped no batch. Every lost tap that we read was a cheat's, was `dropped` as `insufficient_funds`, and had been confirmed 35 blocks or more after her burn was queued. So there were two causes:

- The sequencer confirmed a payment of money that a request, which it had already read in the queue, would take.
- A rebase put 68 more blocks of entries ahead of confirmed payments than the inbox demanded.

## Fix

A rebase stops short of an entry that could overturn a verdict ([410](../decisions/410-which-entries-go-first-in-a-rebase.md)). That mends the second cause.
The first is [N1240](N1240-a-fallback-can-overtake-a-confirmation.md), and stays open: a fix for it was undone ([412](../decisions/412-money-that-the-queue-will-take.md)). So a drill that is starved until a fallback runs a burn still loses that tap.

With the fix, a stop of 4.8 s lost no tap in two runs. One of 7 s lost 10, and a fallback had run the burn in each of the eight that we read.

## Tests

`TestARebaseOverturnsNoVerdictForAnEntryThatStillWaits`.
