# N1671: a press outlasts a link that hangs

**Fixed.** **Found by** an internal review of [N1668](N1668-a-press-outlasted-a-dead-signal.md), on real processes.

**How it showed.** She pressed "I have not: send it" on a link that hung. Another device paid the next bill, and the link returned 16 s after the press: 40.00 for 20.00.

**Cause.** A press holds for up to a minute until its first try, and a call that hangs and is then answered is no failed try.

**Tried.** N1668 ended it for calls that fail. A shorter limit would keep her from sending while the operator is silent. A search for payments newer than the press has not been tried.

**Test.** The marked one in `web/test/unasked.test.ts`.

**How it ended.** The fault needed two orders for one sale. A till now keeps one order for a sale, and base money pays no bill, so a late sending is the same purchase ([decision 540](../decisions/540-what-the-pages-stopped-guessing.md)).
If the cashier begins another sale, the till lists the late payment for refund. The tests are "a bill that hangs on one device" in `web/test/model.test.ts`, and two in `web/test/counter.test.ts`.
