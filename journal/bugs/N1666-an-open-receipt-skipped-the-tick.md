# N1666: an open receipt sent a paused bill with no tick

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** A bill had no answer, and its receipt stayed open while another device paid the next. It still said "No answer yet", and "Send without the operator" charged it: 40.00 for 20.00.

**Cause.** A receipt keeps its first answer until the list has later news, and a pause did not count as that.

**Fix.** It does.

**Test.** The one that names it in `web/test/unasked.test.ts`.
