# N1392: a waiting transfer was sent after another device had paid the next bill

**Found by** an internal review of the pages, on real processes.

**How it showed.** A reorg took a bill's transfer, which then waited for the operator. Her other device paid the till's next bill, and the first was put back unasked. The page also said "You have paid this payee since" of a payment that was not sent.

**Cause.** Only this browser's signing counted as a later payment.

**Fix.** Before it sends a transfer again unasked, the page searches her history and the blocks for another payment to its payee. If it finds one, she is asked. So she is if the transfer has waited and the blocks cannot be searched.
The message now says that another payment may have taken its place.

**Cost.** That search ([decision 405](../decisions/405-how-a-page-finds-a-transfer.md)) at each such sending. A true second purchase from that payee also has her asked.

**Test.** The one that names it in `web/test/sending.test.ts`.
