# 890: A second reading before the release found one regression in the office

This is the check that [789](789-a-second-reading-of-the-changed-fault-tests.md) describes, by an internal review, of the tests and checkers that changed from `ff64694b` to `c1aa7e93`. It is a reading, unless it says that something was run.

## One test asked less, and that hid a fault

`TestAnOldCacheGivesAGateNoStandingBeforeItHasReadTheExits` had a gate answered with no follower, and now expects a refusal. For a restore that is [N832](../bugs/N832-a-backups-balances-replaced-the-gates-standing.md)'s price.
But an office could not tell a power cut from a restore, and no test had one in an outage. [N890](../bugs/N890-a-power-cut-with-no-follower-froze-the-gates-standing.md) mends that, with a test.

## J3 is open, as the README says

Its marked test asks what it did, and fails with the same figures: 139 to 216 late charges, where 20 are allowed.
[811](../decisions/811-how-much-time-must-a-tap-have-left.md)'s runs on real processes were not repeated. They had one core and a capacity that was not measured, and served about a fifth fewer taps than before. One on a crowded machine charged 0.07% late.

## Asks less, and was left

| | |
| --- | --- |
| `internal/flow` | Its failovers now meet today's gateways, as 789 asked. Only the random histories and the starved gateway still meet an earlier release's, as gates do amid an upgrade. Run once against those, all pass but three tests of clocks and pauses |
| Raft at sites | The core's histories and the simulation now have the short lease. Sites with no `round-trip` keep the long one, which no seeded history plays with early commits |
| The month's promise 7 | It is asked of every seed under the default limits, and each excuse names its code, so it is stricter. No month has raised limits any more |
| `lab/checker/fares.py` | It follows the code for a stop in two areas, and says so. Half of its feeds of Fares v1 are priced as at gates, where all were |
| `promisecheck`'s 23 and 118, and the simulation's `spent` | Each gained an excuse after a failure. Each is tied to lost disks or a thief's batch, which P7 states. Only 118's has a test of its own |
| The browser's tests | A paid fare and a permit now show the same words, so only the balances tell them apart |

## As strict, or stricter

- **`internal/gateway`.** Its rig now keeps to the window, and the overload tests also pass with the old rig, which was run. The silent leader's limit is the same number.
- **Raft and the sequencer.** A follower beside the leader must now commit early too, and the failover's limit is 60 ms lower. The planted fault that lost its line was planted again, and caught.
- **`TestPrices`.** The cases that moved to `AtGates` have the same totals, and the office always prices so.
- **`TestAGateCollectsAfterLostDisksAndTheOfficeRefunds`.** Its gate has the standing before it is taken off the list, and the office still cannot collect for it. The next test keeps a report that comes before the charge is final.
- **`camera.ts`** tries again in fewer cases. **The follower's walks** restart from the checkpoint that a node really saves. **The top-ups' model** asks the same of a key that is used once.
- **The tests that read the manual** run as many lines of examples as before.

## The product and the manual

The changes in `internal/raft/core`, `internal/office` and `protocol` were read, and showed no other loss or wrong answer.

All twelve promises survived the manual's rewrite. P8 had gained a limit that was too wide, P7 had lost a thief's case, and the news of an exit had lost "with no follower".
Some limits, two of the runbook's cautions and a few steps of an upgrade were gone. All are back. `cli.md` and most of the protocol were not compared, and the benches' changes were only skimmed.
