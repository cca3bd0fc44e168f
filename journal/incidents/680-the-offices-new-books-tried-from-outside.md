# 680: The office's new books, tried from outside

An internal review that had written none of it read [the new books](../decisions/640-how-does-the-office-answer-from-the-log.md), and then tried what `docs/office.md` promises.
Nobody had suspected the faults below, and random faults found none of them: each came from reading, and was then shown beside a control.

## The promises

Runs were of real processes on one busy machine. "Test world" is the office's own, with a simulated chain, for what takes days of blocks.

| Promise | How it was tried | Result |
| --- | --- | --- |
| She pays for each passage once, and the books equal the chain to the cent | Six runs with 1,098 tickets: killed gates, offices and PostgreSQL, restores, reorgs up to 40 deep, and the payee's `kestrel refund` around the office's turn. Five had two offices on one database, and four had outages with rides at risk | Held. The last was after all the fixes below |
| The same over about three weeks, with changes of fare and a silent gate | 60 seeded lives of two riders, in the test world | Held, before and after those fixes |
| Books of `27ebbd79` carry over | Its cluster was upgraded with 11 riders in as many states, a refund and a repayment among them not yet final. Twice into the embedded log, and once into PostgreSQL | Held, also after the fixes |
| `cache/` may be deleted, the books move to PostgreSQL, and a start without `--postgres` is then refused | One run | Held |
| A silent gate holds refunds until it is taken out, also if the list lacks it at a start | The same run | Held |
| A rider who was kept out is refunded | 1, 4 and 7 | **Broken** |
| A restored log is only behind | 2 and 3 | **Broken** |
| A debt stays until it is made up for | 5 | **Broken** |
| No refund is paid twice | 6 | **Broken**, by a fix |
| `exit --relay` needs nothing more from her | Two runs of 40 riders, with the relay killed and reorgs that drop transactions. One had no operator | Held: each was paid once |
| Covered fares, a standby's promotion, real followers that prune, a ticket that expires in an outage, the limits on rides at risk, and speed | | Not checked. [670](670-protocol-5-the-wallets-and-five-members-tried-from-outside.md) has covered fares |

One more random run was off by one fare. Its script charged tickets that a gate in an outage had never sent, so the office could not know of them, and it was corrected.
Another stopped when a gate opened as its gateways were being frozen, which the script did not expect.

## What was found

| | Fault | Cause | Now |
| --- | --- | --- | --- |
| 1 | After the payee's 70 unrelated transfers, a rider was never refunded, and `status` was healthy. `27ebbd79` refunded her | A forgotten order was taken for a paid one | Fixed: the blocks are read |
| 2 | A database was put back from a template. Four of five paid rides vanished, and one that she took was refunded | The epoch stayed, so gates sent no closed segment again | Fixed: every opening and every loss that is seen begins an epoch |
| 3 | After a restore, a debt that a charge had made up for was billed again | No chain records a set-off, and the charge was now in a gap | Fixed |
| 4 | A repayment near a lost log kept a refund back a month later (test world) | It was held for ever | Fixed |
| 5 | With followers that prune, a new `--payee` made old debts unsettled (test world) | The new account's unread blocks counted against every ticket | Fixed |
| 6 | The office and then `kestrel refund` both refunded one payment | [O1](../bugs/O1-another-try-is-refunded-twice.md) | Fixed: the office leaves it to the payee |
| 7 | What was left of 3 kept a later refund back (test world) | [O2](../bugs/O2-a-set-off-in-a-gap-holds-a-later-refund.md) | Fixed |

Each scene was played again after its fix, and held.

## The second reading of the changed tests

It covered the office's tests and `promisecheck`'s judge of the agency, from `ff71595b`. Of deleted tests of editions and of the old schedule, only the names were read. These asked less:

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestTheOfficeRefundsOnlyIfThePayeesOrderWentElsewhere` | A forgotten order, and a transfer to another. That hid fault 1 | Both are back |
| `TestTheBooksSurviveAPowerCutInAFlushOrACompaction` | It compacted only the cache, and did not check that it had | It checks a merge of the log too |
| `TestTheRowsOfFormat1AddUpAndCountOnce` | Nothing sent carried journals again | `TestCarriedJournalsCountOnceWhenTheyAreSentAgainUnderANewKey`, on format 2 |
| The model's rule 4 | One set-off excused all of a rider's later debts | It counts them |
| `promisecheck`'s `maySetOff` | One charge excused any number of repaid rows | They must pair up |
| `TestTwoClerksReadARealChainAndReturnCreditOnce` | It was the only test of two offices on a real chain | **No successor.** The runs above did it, but are in no suite |
| `TestBooksWhoseListIsShortRefundNothing` | An empty log with a short list of gates refunds no ride that was made | **No successor.** The promise was withdrawn, and the docs say to list every gate first |

The fix of 6 made two tests ask less: neither wants the office itself to refund the payment of another try.
Three more promises are weaker by design, and their tests with them: a debtor's standing after a restore, debts and refunds in blocks that no follower has, and a dead gate, which now holds refunds until it is taken out.
