# N1370: restored books called a debtor good

## How it showed

The model of the gates and the office failed once in CI, at seed 7. That seed then failed in 24 of 300 runs on two shared cores, since a seed did not fix its run ([400](../decisions/400-how-does-a-seed-of-the-offices-model-repeat.md)).
Once it did, 1 seed of 360 failed every time.

## Cause

The office was at fault. It took itself for caught up once it had looked up all that was due, but lost books can know of a debt that is not yet due in restored ones.

- A refusal becomes a debt 70 blocks after the books hear it, and restored books may hear it anew, as when they collect again. [N1160](N1160-a-restored-debtor-was-good-for-70-blocks.md) had left that.
- When a fare is first due depends on the order in which gates are heard. A ride at risk could wait 1,800 blocks.

## Fix

While a ride's fare is refused and not yet judged, its rider has no standing at gates, and is told `unknown`. Books that went back look up every ride at risk before they are whole.

Judging a refusal at once would have been shorter, but would bill a fare that a follower is about to show as paid.
Our first version barred her for ever if followers had pruned the fare, and `TestTheOfficesDutiesAgreeWithTheFloorAtEveryHeight` caught that.

## Cost

A rider whose refused fare proves paid cannot ride at risk for about 70 blocks. Catching up takes one more lookup of each ride at risk.
A refusal that only lost books had heard is not known again until the operator repeats it, or the fare expires. Her ride counts against her limit meanwhile.

## Tests

`TestADebtThatLostBooksFoundByCollectingGivesNoStanding`, `TestRestoredBooksLookUpARideThatLostOnesFoundToHaveFailed` and `TestARefusedFareThatProvesPaidGivesHerStandingBack`.
