# 284: How does a node verify a whole batch more cheaply?

**This still holds.**

## The problem

At 200,000 payments a second, signatures were 16 of the 58 µs that replicas, base nodes and followers spent on a payment ([286](286-what-stops-the-rush-hours-rows.md)). Each of six nodes took 2.4 µs in the verifier:

| | µs |
| --- | --- |
| Two square roots | 0.62 |
| Additions of points | 0.63 |
| Choosing buckets, and moving them in and out | 0.48 |
| The library's scalars, which pass through Montgomery form ten times | 0.28 |
| SHA-512, copying and the rest | 0.39 |

[244](244-what-stalls-the-national-rush-hour.md) had left the third and fourth alone, as more cryptography to trust. With no slack in the burst, they were worth it.

## What was tried

`go test ./internal/lanes -bench 'Verify|Stage|Kernel'`, on a virtual EPYC with IFMA whose other cores were busy. A figure there varies by a third from run to run, so each is the least and the mean of three runs.

| µs a signature | Before | After |
| --- | --- | --- |
| 1. Scalars of our own for a group's coefficients: hashing and the equation | 0.48, 0.53 | 0.28, 0.32 |
| 2. Groups of 5,600, with terms sorted by 11-bit digits, against 2,048 with bytes: IFMA | 1.65, 2.24 | 1.42, 1.64 |
| The same with AVX2, in another sitting of nine runs | 5.27, 6.43 | 4.65, 5.57 |
| 3. VPMULLQ to multiply by 19: ns for 8 squarings, and for an addition, the least of 30 | 62; 82 | 53; 72 |
| 4. Six-bit digits for 96 to 255 signatures, as gateways have: 128 with IFMA | 2.81, 3.21 | 2.57, 3.18 |
| **All, a node's groups with IFMA** | 2.08, 2.74 | **1.54, 1.70** |
| With AVX2 | 6.10, 6.66 | 5.34, 5.83 |
| 64 as tickets, with IFMA | 2.76, 3.81 | 2.38, 3.19 |

- **2** makes 35 additions for a signature where there were 48, and a bucket stays where it is while it is added up. Only points move, two cache lines each, and they are prefetched.
  A larger group with bytes for digits gained nothing that we could see. A worker now holds about 5 MB, not 2. Signatures that are verified singly go in jobs of 1,600.
- **3** reverses [181](181-signatures-in-lanes.md), where a Xeon's square roots were 8% quicker with shifts. No Xeon could be had this time, so assume that it loses that much.
- **4** is near the noise. It stays since it is one line, now that a window may have any width.

| Left out | What it gave |
| --- | --- |
| Starting the low columns' sums at multiples of the high ones, which saves a tenth of the instructions | 64 and 84 ns: the chain is longer |
| That, with a list scheduler in the generator | 54 and 69 ns, like 3, for 70 more lines. It would be the thing to try on a Xeon |
| The scheduler alone; or looking 180 steps ahead, not 60 | 59 and 83 ns; 63 and 125 |
| Copying four digits of each term at a time, so that sorting reads less | Nothing: 0.31 of the squarings' time, against 0.33 |
| Keeping keys decoded | Not built. It would save 0.25 µs a node, for a gigabyte at 30M accounts |

## Why it can still be trusted

All of [182](182-trusting-the-verifier.md) runs down the new paths too. **Only its own equation refuses a signature, and that keeps the library's scalars.**

| New | What answers for it |
| --- | --- |
| `extend`, and an addend that is negated with no carry | The proof, with the larger bound on those limbs |
| `file` and `pick`, and SHA-256 with masked loads | Tests of every lane, sign, length and count. They are **not proved** |
| `scalar.go` | One routine makes every carry. It is compared with `math/big` at the limits of words, and near multiples of the order. It is **not proved** |
| Sorting | Coefficients at their limits, against another library's sum, and the fuzzer |

**The proof earned its keep.** The first draft let a negated limb reach 2^52, and did not widen the multiple of p that a later subtraction adds. The proof named the instruction. Groups under 200 signatures had passed.

The fuzzer ran on the verifier of 08c50d11 with seeds 2840 and 2841, and **no verdict differed** in 249,136,028 signatures with IFMA, 49,489,997 with AVX2 and 9,650,580 with neither. 298,641 of its 700,255 groups held a forgery.
Seed 3120 then added 377,708,078, 75,158,719 and 15,116,462, and none differed.
Seeds 3950 to 3956 and 3960 to 3970 added 139,525,436, 28,089,772 and 5,545,890 on the verifier of fd560167, on one shared core, and none differed.
Seeds 4000 to 4007 added 422,329,855, 84,503,754 and 17,060,497 on the same verifier, and none differed. That makes 1.19 billion since the older code of 182, by `go test ./internal/lanes -run Differential -for 6m -seed N`.
