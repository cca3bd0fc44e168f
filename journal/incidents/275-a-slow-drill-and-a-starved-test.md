# 275: The offline drill's test seemed to hang, and the search for it starved another

## The drill

One run of its test was stopped at 200 s, where others took 80 ([264](264-the-offline-drill-in-districts.md)). Fifteen more passed. So did 46 with 2,000 idle blocks, of which one took 171 s and the rest 40 to 55.

In that one the books lacked a single paid fare from second 52 on. The audit mines about 14 blocks a second, so the delay is 1,800 blocks, which is how often the office looks up a fare that it has no news of.
We infer that no gate reported that fare as settled. A power cut may have taken the record, and a gate holds back a fare that the balance no longer covers. The fare itself was not traced.
The books were right in the end, and the audit waits five minutes, so nothing was changed.

## The other test

Twelve of those drills ran beside the full CI, at a load of 190, and `TestAStolenSequencerKeyDoesNotGoUnnoticed` failed in it. Its leader took up to 9 s for a rebase, and `status` never said `dropped`.
It said `confirmed` and then `outcome_unknown`, which is no wrong answer.

The test began with the drills, and its rebases grew quick as they ended. Three more runs, with a share of the processors of their own, never fell more than one batch behind. So we infer starvation. The test is unchanged.
