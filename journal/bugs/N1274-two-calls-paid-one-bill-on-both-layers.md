# N1274: two calls with one store paid a bill on both layers

**Found by** an internal review of the libraries.

**How it showed.** `Transfers.send` and, 35 to 105 ms later, `Wallet.pay` were both charged, for 4 and for 8 bills of 36.

**Cause.** The store was checked before the nodes were asked, and a store with no `takeTurn` keeps no other call out meanwhile.

**Fix.** It is checked again as a request is signed. Nothing is awaited from there until that is stored.

**Test.** `web/test/sending.test.ts`.
