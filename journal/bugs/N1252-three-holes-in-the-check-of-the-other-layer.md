# N1252: three holes in the check of the other layer

**Found by** an internal review of the fix of N1245, on real processes. Each paid twice.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A payment's answer was lost. Its repeat said `wrong_layer`, wrongly, and the next drew a new order | That fix ended an order in the outbox whenever it was held, also if the other layer had only forgotten it. The audit had 3 s, and read one block at a time | Only a payment to its payee ends it. The audit has half of the command's time, and reads eight blocks at once |
| A declined refund was paid by `transfer --order`, and `refund` paid it again | Refunds skipped the check, so that forgotten orders would not stop them | They are checked like any bill, since an audit now frees those |
| A refused deposit row was paid by `pay --order`, and a rerun with only a base node paid it within 40 blocks | A base node has not executed the newest batches | The payout waits until it has |

**Cost.** Such a rerun, and a refund whose order the base account has just forgotten, take 40 blocks more.

**Tests.** `TestARepeatThatIsHeldKeepsItsOrder`, `TestARefundThatWasPaidInBaseMoneyIsNotPaidAgain` and `TestARerunWithOnlyABaseNodeSeesARowThatWasJustPaidByHand`.

**In TypeScript** the till's Refund had the second hole too, which an internal review showed. It is checked now, and asks the vendor if his base account has forgotten the order and the blocks are too many.
The test is in `web/test/sending.test.ts`. By reading, that client has no twin of the other rows, nor of N1253 to N1255.
A test in `takings.test.ts` had held that a refund asks nothing of the base account. It now has the refund sent once the order is forgotten for good.
