# N1277: the fix of N1270 led to second charges

**Found by** an internal review of that fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After nine base payments, her own unanswered payment was `unknown`, and its repeat was charged too. The reverse kept a transfer from being put back | The other layer had forgotten the order's gap, which passed for a payment | An order that she drew counts as paid there only if it is closed beside an open one |
| A transfer that waited was sent unasked, after she had paid the till's next bill | Only payments were marked as overtaken | It then waits for her word, and she can call it off |

**Cost.** An order that she drew, paid by hand on the other layer, and left until that layer forgot its neighbours, can be sent again. So can one that she resends while no node of that layer answers.

**Test.** `web/test/sending.test.ts`.
