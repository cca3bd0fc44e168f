# 611: Which tests survive version 5?

**This is a record of its time.** Its figures are not those of today's code.

Some 300 tests of real clusters and 15 drills had only ever met the earlier sequencer. They were the new one's first independent check, so each failure was traced before its test was touched. None was a wrong verdict.

| The test asked for | What replaced it |
| --- | --- |
| Bytes that both a gate and the queue take, and what `status` may say of them | Neither door takes the other's bytes. A forced request that has failed is called so by base nodes alone, and is never charged |
| Doubt, `records_lost` and the gateway's witness | After a restore a fare opens at most one more gate, none if its gate collects first, and is charged once. An unused ticket works, and a posted refusal stays one |
| No verdict from a sequencer that is cut off | No confirmation without a guarantee. A refusal is posted, and an order that was forced meanwhile is charged once |
| A declined row that is judged afresh | It stays refused |
| A stale batch that the inbox refuses | The block runs the overdue exit first, and the payment in the late batch fails |
| `spent` for a final fare with no follower, or with pruned ones | The gate stays shut, with no verdict |

The bench's audit used to excuse a changed position if any batch had been late. Only a fallback excuses it now.

## What the move found

- **Tests that would have passed for the wrong reason.** A collect that names no protocol gets `unavailable`. Those that were written by hand did so, and one test expected that very code.
- **`send --force` of a tap's bytes ended with 1,** which tells a script to pay again, though a gate may have taken them. It now ends with 2.

## A test that raced its own thief

`TestAStolenSequencerKeyDoesNotGoUnnoticed` had failed once, with its message lost. Its thief polled the tip every 5 ms, and had to get a batch in ahead of the sequencer's to begin with.
The old test was run four times under the race detector, on starved cores. Three clusters that shared one core never started. In the fourth the thief never got in: 205 taps were confirmed, and the test failed for a fare that was only posted, and a key that was never named.
So the product was right, and the theft had not happened. That this was also the first failure is inferred.

The test now makes each block itself, with the thief's batches already waiting. At every twentieth of 220 blocks `status` must name the key and never say healthy, and no new fare may get a verdict. The fare that was kept out must become final when he stops.
It passed with its whole cluster on one core, twice in 46 s and once in 159 s under the race detector.

## The drills

They ran on three cores, and eight that other work shared, so no speed was judged. In each, riders tapped and then exited, and every tap had a verdict.

| Drill | Share of the full size | |
| --- | --- | --- |
| `outage-fallback` | a quarter | Passed. The float paid all 250 fares that exits overtook. An earlier run, beside other tests, was void: its load generator sent 1% of the taps over 5.5 s late |
| `reorg` | a quarter | Passed, with 600,667 payments unposted and posted again in 2 blocks |
| `exodus` | a quarter | Passed |
| `outage`, `outage-no-poster` | a tenth | Passed, side by side |

## A drill that forbade a rule

`outage-no-poster` wanted no request to be processed by a fallback, to show that nobody had posted one. It failed once, with 10. On version 5 a base node adds a fallback itself when a late batch lands without the one that closes it, which depends on timing.
48 blocks of that drill's requests are overdue at the operator's return, which is 10 or 11. The run's chain was not kept, so that is the evidence.
The drill now wants none in any block that lacks a batch of the sequencer's, and also that no follower has posted one.
