# N1391: a bill with no answer was sent again after she had paid the next

**Found by** an internal review of the pages, on real processes.

**How it showed.** The operator hung, and her bill stayed "Sending". She paid the till's next bill in base money. The operator came back, and the page sent the first: 60.00 for 30.00.

**Cause.** Only the buttons heeded that a bill may have been replaced. The poll did not.

**Fix.** Such a payment is paused until she sends it herself, and the operator is asked whether it has it. The pages mark what they send as `mayBeReplaced`.
Pausing for every caller was rejected: a program that names two orders to one payee means both, and relies on `tend`.

**Cost.** If both were owed, she must tick a box and press a button.

**Test.** The one that names it in `web/test/sending.test.ts`.
