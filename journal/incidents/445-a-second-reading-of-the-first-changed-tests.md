# 445: A second reading of the first changed tests found three that asked less

An internal review that had written none of the changes read every hunk that removes or changes a line of a test, checker or drill between `8ffac259` and `2d76c37c`, and a few later ones.
[420](420-a-second-reading-of-changed-tests.md) has the rest. Where no run is named, the verdict is from reading.

## What asked less

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestRandomHistoriesOfOrders` | It raised its group to level 3, so no history stayed at the level of `8ffac259` | `TestRandomHistoriesAtLevel2` has the same seeds and judge |
| The statement's `books_test.go` | Its proof moved to the period's last block, so no lie met a proof from within the period | Each lie meets both. Another test pins the honest answer, and fails if the statement closes on the follower's block |
| `TestABaseOutageThatIsLongerThanTheDeadlineShutsTheGatesUntilItEnds` | That an overdraft is declined at the start of an outage. It now asks before the outage | `TestAnOverdraftIsDeclinedInTheFirst16BlocksOfACut` asks by a set clock, and fails if the sequencer gives up at once |

The product passes all three.

## What asks less, with cause

| Test | Why |
| --- | --- |
| That outage's `busy`, once it has lasted | The old decline could be a wrong answer ([N1100](../bugs/N1100-a-refusal-of-one-attempt-does-not-bind-the-queue.md)). Any verdict now fails the test, which wants the decline again afterwards |
| `TestGapsThatNobodyFillsHoldASenderOnlyForAWhile` | 31 blocks at level 3 are the cost of S6 |
| `TestAJournalIsDeletedOnlyOnceTheOfficeHasIt` | To delete at once was N1157. It allows 28 hours for the 25 |
| The office's debt of an expired fare; `expired` in `orders_test.go` | Both come later, by S1, and are still demanded |
| The relay's list of forbidden calls | The pages need `GetQueue` (V2), which has a test of its own |
| `--insist` in `test/repeats*_test.go` | Those wallets are given one kind of node, and cannot check the other layer (W2). What they must be charged is unchanged |
| `orphaned.test.ts` | The phone keeps its last rows (V9), so the top-up may show. The test asks instead that the outbox is empty, and forbids two more texts |

## What is as strict, or stricter

| Test | Why |
| --- | --- |
| `mineUntil` | It only gained a reason to give up. It allows for a wait for a processor, and not for a slow disk |
| `TestTheWalletRemembersAFailedPaymentThroughManyOthers` | Its 256 payments still fill the outbox, and it has no fault that needs a second node. They run without the race detector, and the commands that it judges with it |
| The bench's exit and flood | The order of the answers moved to `poster_flood_test.go` |
| `TestATimeIsFoundWhereverAClockWasWrong` | It moved, with the same table |
| The office's `world`, `office`, `power` and `pruned` tests | Their gates send again what the books lack, as real ones do. Each serial is exact, and a rider who has repaid is good at once after a restore |
| `test/books_test.go`; `refunds.test.ts` | The one true refund is demanded where `refund_unknown` was. An office's counts only if its key is named (J21) |
| `level_test.go`, the base chain's fuzzer, `upgrade_test.go` | Level 2 has a name of its own. Every old case stays |
| `admin_test.go`; the gateway's `questions_test.go`; the follower's `statement_test.go` | Each had accepted or demanded a bug: N1202, S10 and W8 |
| `lab/sim`, `promisecheck` and its list | They lost excuses, and row 103's exception is narrower |
| `lab/ci/report.go`; `lockout/backlog.go` | They print more, and judge as before |
| The drills `years` and `offline` | The first judges its shortest run too, and the second no longer confines the office |
