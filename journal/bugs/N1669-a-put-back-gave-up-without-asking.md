# N1669: a put-back gave up without asking her

**Found by** an internal review of [N1661](N1661-a-confirmed-replacement-was-missed.md), on real processes.

**How it showed.** With the operator dead, a reorg took a transfer and the money for it. Her one put-back was refused. The row said "This page keeps trying", had no button, and nothing more was sent.

**Cause.** Each later try could not rule out a replacement, and a refused put-back recorded nothing of that. It was new with N1661 and N1667.

**Fix.** It goes back to waiting, as before its refusal, and so asks her.

**Cost.** With a silent operator she must press again once her money is back. If it is then refused again, its 40 blocks of tries begin anew.

**Test.** The one that names it in `web/test/unasked.test.ts`.
