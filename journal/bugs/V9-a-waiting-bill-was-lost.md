# V9: a waiting bill was lost

**Found by** an internal review of the clients and pages.

**How it showed.** "You have yet to pay $9.00" vanished when she paid another printed code of that vendor.

**Cause.** The wallet kept one bill, and matched printed codes by payee alone.

**Fix.** It keeps a list, and matches them by amount too. A single stored bill is read as a list of one.

**Test.** `web/test/counter.test.ts`.

## The exit page ignored her words

After a wrong file, a base node's exit page went on refusing it, whatever she typed. It had a reader of its own, which preferred the file and took no text file. It now shares the wallet's. `web/test/whereabouts.test.ts` shows both.

## Smaller messages

| It showed | Fix |
| --- | --- |
| A reload in an outage lost her rows and her debt | The last that were seen are shown, with no countdown |
| "You owe" while the repayment was queued, and "not enough money" after a top-up | The card goes by her activity and balance |
| A top-up with no operator promised the usual time, and was in no figure after 64 blocks | The form gives the longer time, and it is on its way until a balance has it |
| A reorg was said to have taken test money that it mined again | It goes by the transfer, not its block |
| The balance, a waiting bill, a reverted first top-up and the exit's button were off a phone's screen | Each is on the first screen |
| "You already sent" came back for a withdrawal that was paid out | Only a request that is still under way holds up another amount |
| A double tap in the demo shut the gate, and a silent gate was "Online" | The second tap is ignored, and the badge says so |
| No row had a top-up's fee, or said what a refund was for. Phones had no order | They do |

`messages.test.ts` and `fares.test.ts` show these.
