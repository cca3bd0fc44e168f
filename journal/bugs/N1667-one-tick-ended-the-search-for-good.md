# N1667: one tick ended the search for good

**Found by** an internal review of the wallets' fixes, on real processes.

**How it showed.** She ticked that she still owed a paused bill, and again had no answer. Another device then paid its replacement, and the page sent it by itself: 41.00 for 21.00.

**Cause.** Her word was stored, and excused every later sending from the search.

**Fix.** It is a press like any other ([N1660](N1660-a-page-that-woke-sent-a-replaced-bill.md)), and is not stored. `Transfers.vouch` is one too. The box is unticked once she has used it.

**Cost.** If that sending has no answer either, the search may find the earlier payment again, and she is asked again.

**Tests.** Those that name it in `web/test/unasked.test.ts`.
