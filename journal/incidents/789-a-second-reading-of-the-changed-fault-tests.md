# 789: A second reading of the changed fault tests found two regressions in the gate

A fault test may be replaced only by one as strict, and someone who did not write the change checks it. This is that check, by an internal review, from `50e47730` to `9484b8fa`.
It is a reading, but for the figures, which are from models on a virtual clock. It found no hidden loss or wrong verdict, but J3 was closed too soon. No test was changed, and nothing here is mended.

## J3 was closed too soon

The marked test asked for no late charge, which nothing can give. Its successor allows a thousandth, which is the target. But its gateways also went from shedding at 200 ms to 40, where the real door goes from 200 to 20 as pressure rises.

| The model's gateways shed at | Served, of 20,000 | Charged late, of 20 allowed |
| --- | --- | --- |
| 40 ms, as tested | 6,018 to 7,263 | 0 or 1 |
| 100 ms | 6,668 to 7,083 | 15 to 47 |
| 200 ms, as before | 637 to 750 | 139 to 216 |
| The same, and they name no pause, as an earlier release's | 637 to 752 | 173 to 269 |
| The old gate at 200 ms, one seed | 3,749 | 2,354 |

On real processes at three times a nominal capacity, on a crowded machine, [720](../decisions/720-how-do-riders-pass-in-an-overload.md) has 7.0, 2.9 and 3.2% charged late. The README's row, which was removed, said 1 in 27.
The model's commit takes 2 ms, so it cannot show the slow commits that 720 suspects. The gap is mended and tested. The overload is not shown to be, and the stated limit names only a link that fails.
The row also told of a full link that gates share (J23). Seven tests went with the strain, and such a link has neither a test nor a new measurement.

## Two faults that the tests hide

**A gate's pauses make it slower to leave a starved gateway.** The model of `internal/flow` has today's gateways only if a test sets `isTimed`. Of the older tests only `TestRandomHistories` does,
so all the others, the failovers among them, now play today's gate against an earlier release's gateways. With it set for all, they pass, except `TestGatesLeaveAStarvedGateway` (N960).
That starves one gateway and then loses another site, and allows a wait of 1.5 s. Seeds 1 to 3, each with about 8,400 taps after the loss:

| | Lines | Gateways that name no pause, as tested | Today's |
| --- | --- | --- | --- |
| The longest wait, in s, if a tap has 30 s | 2 | 1.0, 0.9, 0.8 | 2.5, 2.7, 9.0 |
| | 1 | 0.9, 0.8, 0.8 | 6.5, 3.3, 2.6 |
| Not served, if it has 3 s | 2 | none | 135, 94, 275 |
| | 1 | none | 256, 181, 156 |
| Not served, if it has 400 ms | 2 | 87, 91, 83 | 87, 89, 212 |
| | 1 | 61, 52, 62 | 133, 119, 136 |

With clocks and no pause the test passes. The first guess was that the model's pauses, always 0.5 to 1 s, are too long. But with 25 to 50 ms seed 1 still waits 2.3 and 5.9 s.
So it is what a gate does after any pause. It then holds taps to a halved window, and makes fewer copies, pings and dials. Which of those matters was not traced. The model's gateway has no `pressure`, and real processes were not tried.

**Taps that are too early are retried 170 times as often.** `TestTapsThatWereTooEarlyFollowTheFirstThatSucceeds` was deleted with the rewrite, and would fail. It held a part of [N820](../bugs/N820-a-tap-that-was-too-early-kept-fares-from-the-standby.md)'s fix.
A gate with 100 such taps sends 1,700 copies in 10 s, where it sent 10. That they keep no fare from the standby is still tested, but only for two at once.

## Asks less

| | |
| --- | --- |
| `busy` or `unavailable` | Twelve cases became three. Gone are a forgery's refusal that must not pass for service, an outage that is over, and a tap that never left. That *try again* means no charge is still checked for every tap of the random histories |
| `wantRecovery` | A gate that has measured its sites need only return to the line that it now ranks first. `TestAGateFindsItsOwnSiteAndKeepsAStandbyAtAnother` checks the ranking, but not after random faults |
| `camera.ts` | It tries again for 90 s, where the manual tells a rider ten. It does require that the code's time was out, so it hides no fault of a gate, and a wallet that is always wrong still fails. One that is right in one turn of ten would pass. `commuter.test.ts` repeats on any `stale_code` |
| A burst in `raft/core` | No election in 40 timeouts became none in 20, and exactly one in 200 more. The product changed on purpose ([712](../decisions/712-busy-is-not-slow.md)), and the ten elections that the test was written for would still fail it |
| Early commits' floor of activity | It fell from 30 to 10, with no reason given. The five kinds of history reach 33 to 141. No check of safety changed |
| The month's promise 7 | A silent bus cannot know of a repayment, so the old wording was wrong. The excuse is wider than its cause: if she owed when it fell silent, any refusal there passes for a week, whatever its code |
| The replica's redo test | Its mechanism is gone. But `sequencer/legacy` has the twin, which opens a release's snapshot of 65,536 accounts or more. That package's tests never load a change, and the deleted test was the last of that encoding. `State.Redo` keeps its own |
| The relay's cap | It counts only exits that wait or hear `busy`, which is what the lane limits. Nothing now tests how many repeats a round posts. The code allows six calls |
| `lab/checker/fares.py` | It still checks the code, by another method, on 10,000 journeys in CI. It cannot check [795](../decisions/795-what-does-a-journey-out-and-back-cost.md)'s rule, which one author gave to both. The rule mends the round trip, and the code does what the manual says. It departs from GTFS, and 795 admits that a further ride, or a skipped exit, can still lower the total. The second is new, and no test bounds either |

## As strict, or stricter

- **`internal/flow`'s other deleted tests** were of what [720](../decisions/720-how-do-riders-pass-in-an-overload.md) withdrew: the queues, the gate's own window, and the newest going first. Pauses and the order of collects have a new test. The failovers' limits are unchanged.
- **`internal/gateway`** lost no test. Two moved to a virtual clock with the same assertions. No overload test changed in `test` or `lab/drill`, and the bench's test leaves out only the new column.
- **The office's** seeded model and its tests of restores, full disks and PostgreSQL are unchanged. Its world gained a check of totals against sheets. `BenchmarkAnOutage` went.
- **The ledger's model** takes a permit's ride off what she prepaid at its price, and no longer at the entry charge. That is the true bound. Her credit must still be exact.
- **`lab/sim`** holds a standby's verdict to the same book, and asks readiness of the machine that gave it. Only the first verdict is heard, and the group's check of each entry covers the other. Lost disks excuse less than they did, there and in both audits.
- **The lanes' proof.** Sums, differences, low products and left shifts are exact modulo 2^64. Every right shift, mask, narrow product, double and output first proves one number of wraps. Both planted faults remain.
- **The nullifiers' count** also takes an empty word for a leak. **The false and pinned checkpoints** have the same damage and assertions.
- **`fares.test.ts`** has the same assertions. It now delivers the gate's own attempt, and its rider's standing lasts for both rides. So no browser test has a late tap charged through a real pause, since gateways now drop it.

## Not read

`promisecheck`'s judges ([791](791-a-second-reading-of-two-excuses.md)), `lab/stress`'s figures, `lab/oracle`, the vectors, and most tests that are new. The sequencer's model has a new `wasCalm`, which was read but not compared with the old on seeds.
