# N1390: her word that a bill was still owed outlasted her next payment

**Found by** reading the fix of N1246, and then shown in a browser.

**How it showed.** A printed code of 9.00 waited. Another device paid its payee 1.00, and she ticked that she still owed it. That device then paid the 9.00, and the page still offered "Go on to pay".

**Cause.** The tick belonged to the bill, and not to the payments that she had been told of.

**Fix.** A waiting bill keeps the orders of those payments, and a new one clears the tick. It costs nothing.

**Test.** The one that names it in `web/test/counter.test.ts`.
