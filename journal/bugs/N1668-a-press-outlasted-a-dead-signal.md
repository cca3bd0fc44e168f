# N1668: a press outlasted a dead signal

**Found by** an internal review of [N1660](N1660-a-page-that-woke-sent-a-replaced-bill.md), on real processes.

**How it showed.** With no signal she pressed "Send again", or "I have not: send it". Another device paid the next bill. The signal returned 25 s after the press, and the page sent the first: 40.00 for 20.00.

**Cause.** A press held for a minute until its first try, and a try that reached no node did not count.

**Fix.** It counts: a check of the other layer that cannot tell, or a `tend` of transfers that fails. Five seconds later she is no longer taken to be asking.
A search before every late first try was rejected: it would find the payment that she has just said was another purchase, and on a slow link she could never send.

**What is left.** On a link that hangs and does not fail, a press holds until its first calls time out or are answered, and for a minute at most.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
