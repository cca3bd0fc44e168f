# 742: How are old taps deleted?

**This still holds.**

The books say where everybody has been, and grow by tens of terabytes a year. [Pages](740-how-does-an-office-book-a-countrys-taps.md) are in the order of arrival, so the oldest can be dropped whole.
But an account is a formula over all of a rider's facts, and a debt may outlive its tap.

| Option | Against |
| --- | --- |
| Drop the pages, and add an opening balance | Between the two, and at an office that has one and not the other, her credit counts twice or not at all |
| Cut by the tickets' orders | A plain nonce has a low order for ever, and a repayment takes an old one |
| **A cut for each rider, which hides her facts up to a page, with what must stay added again beside it** | It reads her whole sheet three times, so it is done 13 times in a retention, and a tap lasts up to a month longer |

These were weighed on paper. The opening is her whole account less the account of what is left, so it does not matter where a cap or a transfer is cut. It is used only if the two then agree on her credit, debts, holds and each remaining fare.
Otherwise all her old facts are added again. A ticket with facts on both sides goes whole, and the cut names it. A cut names pages by number, so books that move to PostgreSQL keep their numbers.

Age is counted in blocks, up to what every gate has sealed. So no wrong clock deletes anything, and no late report can be of a ticket that is gone.
The cache closes old tickets by the same subtraction, which lets it do so under a tariff.

## What the test found

Two offices live the same half year, and one deletes. Without adjustments and prepayments they must agree on everything, and did in 20 lives.

**I had expected that with them too.** In 7 lives of 40 they differed, because the formula revises the past: after a penalty it calls a repaid fare owed again, and after a prepayment it undoes a set-off and refunds the charge.
It cannot once those taps are gone. What she is worth and what she owes were the same in 20 such lives, and that is what the test asks of them. Keeping such fares for good would have made the two agree, and broken the retention.

The same test showed that the cache could close a set-off that her next payment undid, and then miss the refund. It now closes none.

Pebble and PostgreSQL free deleted bytes only when they next merge or vacuum, and backups keep them. Deletion has not been timed.
