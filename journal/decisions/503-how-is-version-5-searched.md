# 503: How is version 5 searched?

**This still holds.**

An internal review first tried its rules in a throwaway model. That left out gaps, an empty float and the cap on late batches, and ran none of the real code.

## Two searches

An outage or a series of reorgs can only run entries ahead of a fixed list of operations, or reach the cap. So `TestEveryLanding` needs no blocks: it tries every short history on the real rollup, and lands each in every such way.
The real bridge says what the queue takes, and real signatures what a batch may hold. It compares with no model, only with the promises.

| Events in a history | Histories | Landings | Processor time |
| --- | --- | --- | --- |
| 4, in every test run | 60,474 | 242,082 | about 4 s |
| 5, run once | 671,624 | 4,682,657 | about 100 s |

The inbox needs blocks, so `TestEveryInterleaving` gained six openings, at depths of one block: the upgrade under every kind of reorg, the first void, and late batches up to a cap of two. Those are also held to `lab/oracle`.

Twelve planted bugs each remove one rule, and each is caught by the promise that the rule is for, with the oracle switched off: `go run ./lab/planted 'landings|version 5'`.

## What the throwaway model had wrong

It concluded that only a forced debit can fail a confirmed tap. **A deposit can too.** Let the batch hold a burn of everything, an advance over her deposit, and a tap. If a fallback runs the deposit first, the burn takes that as well.
The model had no such burn. A covered tap is paid all the same, and the protocol lists the case (10.4).

## What is still possible

An operator that lies, and holds more of a payer's later taps than her window has gaps, can void them all. Her window then forgets an earlier order, even one that she has forced.
Version 4 allowed the same with far fewer, by charging every other one. Her exit uses no order, so P9 stands.

## The simulation

`TestSeedsOfVersion5` runs the sequencer of version 5 under the same faults as the earlier one, on new chains and on ones that are upgraded on the way. Its observer holds each verdict to every fork: a refusal is never paid, and a guarantee always is.
Some 700 seeds have been run, and 120 are in every full test run. An upgraded chain has the new sequencer from its first block there, so the hand-over between the two is not simulated.
Three bugs were planted in the sequencer, for `go run ./lab/planted 'simulation of version 5'`. Two were seen to be caught. `guarantee-is-not-posted` was not, in the 8 seeds that were tried, and its check of 40 seeds has not been run.

It found one bug. A standby that had been paused across a reorg compared the queue in its log with the last fork that it had heard of, and halted.
It now halts only if the block that differs is fixed below that tip.

It also found one limit. After a thief's batches the sequencer may start again from a checkpoint, which shows that an order is used and not by which try.
It then leaves out its own unposted payment for that order, even a guaranteed one, or the float might pay for it a second time. The observer excuses that case.

## The other models

The base node's fuzzer had a model of its own, and now uses `lab/oracle`. A history takes about five times as long.
The Python checker, `promisecheck` and the bench's audit each have a model of their own. All three now run the vectors' two chains of version 5, which have every rule.
They were not merged into `lab/oracle`. That works everything out from the whole history, so that it is plainly right, and takes time in proportion to it; the bench audits 20 million accounts.
The checker's version 5 follows docs/protocol.md, but the same engineer wrote the rules, the document and the checker, so it is a weaker witness than that of version 4.
