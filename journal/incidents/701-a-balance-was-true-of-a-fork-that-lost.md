# 701: A balance that was 1.00 too high was true of a fork that lost

`promisecheck -released`, seed 6207, had read the float 1.00 too high 11 times, and its record was gone ([620](../decisions/620-what-do-the-checkers-excuse-on-version-5.md)). The judge was wrong, and the product was not.

## Finding it

A seed fixes the faults and not the timing, so the run was made again with nothing but reorgs, cuts and outages: three members, 400 taps a second, three minutes, on the program of `50e47730`.
`-released` with every fault could not even start, since `full-lane` makes the chain again with the new program. It now leaves that fault out.

| Seed | Answers that the final order did not bear out |
| --- | --- |
| 6207 | 2 balances, each 1.00 too high |
| 6208 | 6 balances, from 20.00 too low to 5.00 too high, 1 position from `GetConfirmation`, and 2 from `WatchBill` |
| 6209, four minutes, on the program with 700's rule | 13 balances. Ten were the float's, and four of those were 1.00 too high |

The sequencer answers from the fork that it has heard of, with its unposted batches on top. A fallback on one fork runs an exit ahead of a payment, and on another does not.
Later confirmations have the same positions either way, so the judge took the order for unchanged. But the payment failed on only one, and its payee, or the float, differs by its amount. The load's riders who leave pay 1.00.

The judge now does what the sequencer does, with its own model (`judge_forks.go`). An answer that the final order does not bear out is put to each fork that was the tip in the 64 block times before the call ended:
it runs the winning chain's later batches on that fork, and compares between the same two requests. **All 24 matched to the cent or the position.** Nothing is skipped, and a record with no such answer costs nothing more.
That also replaced an excuse: answers were not judged if the sequencer had confirmed nothing for 500 ms near a fallback. Seed 6207 gained 47 checks of balances by that.

Seed 6209 also broke row 15 three times: a confirmation "moved with no cause". Each was the repeat of one, 4 s after a cut of 10 s had healed and before the sequencer had caught up. Fallbacks had overtaken its batch during the cut, 44 blocks or more before the repeat, and the judge looked back 40.
Section 14.1 lets a position change until it is final, and 14.3 has a sequencer that is cut off confirm. So the judge now looks back to the start of a recorded cut, if that ended within 64 block times. This asks less of those taps. [791](791-a-second-reading-of-two-excuses.md) is a second reading of both changes.

## The other excuses of [692](692-a-second-reading-of-the-sequencers-tests.md)

| In | Was excused | Now |
| --- | --- | --- |
| The bench's audit | A second passage, or one for a payment in a block, once a fallback had landed | Removed. The case that passed must now fail |
| The audit and the Python checker | A second passage after lost disks, though a fixed block held the first | Removed, with a case each. Their other excuses for lost disks need no such bound, since the chain itself keeps what a fixed block holds |
| The simulation | Every verdict before a loss of disks | It keeps those that a fixed block has run |
| The simulation | Verdicts after a loss, while a lost batch can be mined | A limit, in 14.3 of the protocol. A sequencer that was not told cannot tell its disks from those of a power cut, so it cannot know to wait. `TestALostBatchCanTakeThePlaceOfLaterVerdictsOnlyUntilTheirBatchIsFixed` has the bound |
| The simulation | Which try used an order, after a thief's batch and a checkpoint | A limit, in 14.3, under stolen keys. To post it anyway could have the float pay twice |
| The simulation's `isCopy` | Any tap that had been sent before | Not if the earlier sending is known not to have run |
| The sequencer's model | A drop after an outage of one block, or two reorgs | Only if the final chain kept a batch out until a fallback could pass it, or disks or the key were lost |

## The tests that were missing

| Promise | Test | |
| --- | --- | --- |
| A leader that posts blind stops once it hears (N870) | `TestALeaderThatPostsBlindStopsOnceItHearsWhatBlocksHold` | It failed: the new sequencer sent up to 16 MiB in vain, where the old one sent one batch. Fixed |
| The gauge of the backlog's age | `TestTheBacklogsAgeIsThatOfTheOldestBatchThatWasNeverPosted` | |
| A second rewind in a rejoin | `TestASecondRewindInTheMiddleOfARejoinLosesNoVerdict` | It first passed with the fault planted, since it appointed one key twice. It now catches it |
| A release's refusal in memory (14.4) | `TestARefusalThatAReleaseKeptInMemoryIsChargedOnlyIfItIsSentAgainAndOnce` | Its log does not say which bytes it still remembered |
| A plain ticket below U (14.4) | `TestAPlainTicketThatAFallbackDropsOpensAtMostOneMoreGateAndIsChargedAtMostOnce` | A failed plain nonce uses nothing, by rules that are released |
| A refusal beside another device's forced try | `TestAnOrderThatOneDeviceHeardRefusedIsChargedOnceByTheOthersForcedTry` | No node knows of signed bytes that have yet to arrive |
