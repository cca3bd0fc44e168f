# N1275: a confirmed payment was called unsent

**Found by** an internal review of the libraries.

**How it showed.** `sendAgain(id, true)` of a posted payment returned `unsent`, and her next purchase was taken for it. `tryAgain` also dropped an expiry that it was given.

**Cause.** A new sending forgot the earlier one, so a base node's `busy` passed for "nothing has arrived".

**Fix.** A confirmation stands if nobody takes the request again. Only one that had a setback can end as `unsent`. `tryAgain` takes the expiry.

**Tests.** `web/test/sending.test.ts` and `web/test/arguments.test.ts`.
