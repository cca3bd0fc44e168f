# Q1: tests that fail now and then

Partly fixed. The rest has no marked test, since nothing is known that makes it fail on sound cores.

## How it showed

`TestExitIsAnsweredBeforeAnEarlierFlood`, in `lab/bench`, failed in one full run of `8ffac259` beside other work. An internal review saw that in the run's log, and did not keep the message.

## What has been tried

The test was run 30 times under the race detector, on starved cores.

| | Passed | Failed |
| --- | --- | --- |
| Alone on one core | 12 | 0 |
| Six at once on two cores | 9 | 9 |

In the failures that were read, the cluster was not ready in time, or made no block for a minute. The test's own assertion never failed.
So starvation is the likely cause, and is not proved. The assertion does compare two times on the wall clock, with a margin of 50 blocks of 20 ms.

Ten more runs passed on six shared cores, at a load of about 350. So the first failure was never reproduced.

## Fix

**The exit and the flood.** The order of the two answers is a property of the bench's poster. It is now tested against a base node that never answers the flood, so no clock decides it. With exits in the flood's outbox the test fails at once.
The run on a real cluster stays, as `TestAFloodAndALaterExitAreAllApplied`, and like any such run it needs a cluster that starts. It compares the two answers again, since that assertion was never seen to fail.

**`TestAStolenSequencerKeyDoesNotGoUnnoticed` (J47)** failed again at a load of over 300, and this time its log was kept. A rebase adopts one batch in each round of the sequencer's log, and the thief posts one in each block of 200 ms.
Rebases took 2 s for 10 batches, and later 23 s for 27, so the sequencer never caught up. With blocks of 2 s a round would have to take 2 s.
CI gave it cores that no other job uses, which is no help against work from outside CI.

For a while the test mined its own blocks: every 200 ms, or after five times as long as the last one took. That asked less, and was undone ([420](../incidents/420-a-second-reading-of-changed-tests.md)). So it still needs its quiet cores.

| One run each, on one shared core | At 200 ms | At the slower pace |
| --- | --- | --- |
| Beside 4 busy loops | Failed, with 37 batches in one rebase | Passed, in 254 s |
| Beside 10 | Failed, with up to 56 | Kept up, with 1 or 2, and ran out of the 5 minutes that every such test has, at block 257 of about 290 |

**`TestAConnectionThatExpectsBurstsHasRoomAndNoBBR` (J50)** wanted a socket's buffer to grow. With `tcp_rmem` at `4096 131072 131072` none can, and it failed. It now reads that setting, and wants all the growth that it allows.
A greatest size of 212,992 was the first guess, and the old test passed with that.

**The page of an exit (J49)** had 28 s in which to show "1 min … left". The test now compares the countdown with the tip, to the second.

**`promisecheck`'s self-test** had nothing to work on for four corruptions, if a slow run drew no status of a final payment. Each run now asks for one at its end.
All four of its tests also failed on busy cores through a bug of the product, [N1330](N1330-an-old-overview-was-called-current.md).

**`TestTheWalletRemembersAFailedPaymentThroughManyOthers`** ran out of its five minutes again, on one core beside a compiler. It started 256 commands under the race detector, at 0.13 s each, beside ten such nodes.
Those commands now use the shipped build, and the cluster has one node of each role. It takes 40 s on one core, and took 90 s on a shared one.

**`promisecheck`** could lose a deposit of its own ([N1450](N1450-promisecheck-lost-its-own-deposit.md)). Its run with pruning used 4.1 cores in CI, which set 3 aside, and now sets aside 4.1.
That run passed on two cores, where one recovery took 48 s. On one core another run failed, as its probes of 1 s timed out.

## What is left

These still rest on the wall clock or the machine. Each was starved on one core, and none was changed.

| Test | Beside | Result |
| --- | --- | --- |
| `demo` | 4 busy loops | Passed, in 123 s |
| `ride` | 3 | Passed, in 1,010 s, which is eight times its usual |
| `explorer` | 3 | Passed, in 456 s |
| `crowd` | 2 | Passed, in 389 s |
| `twice`, its two tests that sleep | 2 | Passed |
| `TestOneAddressThatForgesCannotStopTheWallets` (N731) | 0, 1 and 4 | 100%, 100% and 0% in time. We infer that its share of that core cannot check the 2,000 forgeries a second that the address may send. CI gives it eight cores |
| The offline drill (J48) | Nothing | Three runs of 85 to 107 s, with no slow one. That came once in 30, so this shows little |
| The upgrade under load (J50), without the race detector | 1,181 pauses of its processes, of up to 0.6 s | Six runs passed, with no hang |

`ride` and `demo` want a verdict within a local gate's 2 s, and `explorer` a fallback within five blocks (incident 214).

Two more failed in one full run, while the 32 cores had a load of up to 460:

| Test | Cause |
| --- | --- |
| The drill `overload` | Its load generator sent 1% of the payments over 8 s late, and it rightly calls such a run void |
| The drill `outage-backlog` | 6 confirmed taps did not become final. Its nodes' logs were not kept. We infer that the rebase came so late that some riders' burns were overdue, which is P7's exception. Two more runs, without the race detector, passed |

`web/test/device.test.ts` hung in a full run. Its clean-up deleted a browser's profile before it closed the browser, which failed while that still wrote there, and so the browser was never closed. It now closes it first.

`web/test/fares.test.ts` once found one of a rider's two rides listed. It read the list as soon as the operator's balance had changed, but the rows come from the office and a follower. That cause is from reading. It now waits for the second row, and then judges the times as before.

Two browser tests failed once, while eight clusters with their browsers shared four cores. In `web/test/vendor.test.ts` a base node took over ten seconds to give its tip. The refund test of `takings.test.ts` never saw its question, and the cause was not found. Both passed with about half that load, and neither was changed.
