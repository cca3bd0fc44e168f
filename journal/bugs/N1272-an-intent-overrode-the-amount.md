# N1272: the TypeScript client paid another amount than it was given

**Found by** an internal review of the libraries.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `pay(shop, 10_00n, bill)` paid the bill's 30.00. An intent with an amount of 0 withdrew a whole balance | The intent was spread over the purchase, and TypeScript lets an object have more fields than its type | Only an intent's own fields are read |
| After an expiry that was too far off, a bill stayed `unsent` with a good one too | The old bytes were sent again, whatever was asked | Another expiry is the next try |
| `Takings` of an address, or of a key in upper case, was 0.00 | Nodes take those, and the client compared text | Whatever compares a given key first reads it with `keyOf` |

**Test.** `web/test/arguments.test.ts`.
