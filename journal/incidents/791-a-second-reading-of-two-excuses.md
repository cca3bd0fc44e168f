# 791: A second reading of two of `promisecheck`'s excuses found both too wide

[701](701-a-balance-was-true-of-a-fork-that-lost.md) changed the judge twice after failures. An internal review read both against section 14.3 of the protocol. Each cause is real, and each change excused more than its cause.

## An answer that is true of another fork

The idea is as strict as the promise: the sequencer may be 64 block times behind, and what was confirmed before the call must still come before it. But no self-test reached this code, since it runs only near a fallback.
So every confirmed balance in a record with 37 fallbacks (seed 7902) was moved in time, which makes some of them stale, or early.

| Moved by | Wrong in the final order | Excused by a fork, before | Now |
| --- | --- | --- | --- |
| +2 s | 370 | 14 | 0 |
| +6 s | 504 | 25 | 0 |
| −2 s | 512 | 1 | 0 |

All 14 were a newcomer's 5.00, after she had been confirmed to have spent some or all of it: a read that misses a confirmed payment.
The judge ran the winning chain's batches on a tip of 64 blocks before, though their clock went far beyond what a sequencer on that tip could have sealed. That credited deposits that were not fixed.
The model numbers accounts once for all forks, which is sound only for fixed entries, so the likely way is that it then read another newcomer's account. That was not traced further.

A fork is now run only as far as its fixed entries go, and excuses nothing unless it then has what was confirmed before the call. If the request after a call is not on that fork, the call no longer reaches to the end of the run.
Seed 7905 has 11 honest answers that are true only of a fork that lost, among 76 reorgs. All 11 still pass.

A wrong guess: that the window of 64 block times was the hole. It is what 14.3 grants, and stays.

## A confirmation that moved after a cut

701's case was a repeat, and its reason also covers a guaranteed payment. But the change excused every tap in the 64 block times after a cut, and the commands too.
A new payment with no guarantee gets no verdict from a sequencer without news, so one that is confirmed and then moved or dropped by an old fallback is a fault, and would have passed.

The judge now looks back to the cut's start only for a guaranteed confirmation, and for a repeat no further than its first sending. `TestACutExcusesOnlyAGuaranteedOrRepeatedConfirmation` has six cases.
