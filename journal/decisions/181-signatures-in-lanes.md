# 181: How cheaply can a signature be verified?

**This holds in part.** The lanes hold. The kernels have changed ([284](284-a-whole-batch-at-once.md), [770](770-signatures-without-ifma.md)).

**The problem.** A profile at 30,000 payments a second put signatures at 148 of the servers' 285 µs. The library works on one point at a time, for 16 µs a signature
in the largest groups. Go's `simd` package has no IFMA, and the one Go library that we found with it has no ZIP-215 rule. So `internal/lanes` has kernels of its own, for AVX-512 IFMA and for AVX2.

µs a signature, the least and the most of three runs of `go test ./internal/lanes -bench Verify` on 15de27dd. "Portable" is our equation on the library's curve.

| Group | 1 | 8 | 64 | 256 | 2,048 | 64, as tickets |
| --- | --- | --- | --- | --- | --- | --- |
| *An EPYC with no AVX-512* | | | | | | |
| the library | 50-57 | 24-38 | 21-33 | 18-27 | 15.6-24 | 22-32 |
| portable | 34-44 | 24-31 | 21-24 | 18-25 | 15.1-20 | 16-21 |
| AVX2 | 35-54 | 26-37 | 15-21 | 10.8-14 | 7.8-9.4 | 11.6-17 |
| *A Xeon with IFMA, at a load of 70 to 130 on 32 cores* | | | | | | |
| the library | 74-85 | 36-42 | 30-36 | 22-28 | 20-23 | 33-34 |
| IFMA | 54-55 | 12-13 | 7.2-8.5 | 5.4-6.3 | 4.6-4.8 | 5.3-7.1 |

No quiet machine with IFMA could be had. At a load of about 30 the largest groups took 3.9-4.2 µs.

**What each change gains alone,** from the best runs:

| Change | Gain |
| --- | --- |
| A lone signature skips the library's batch | 50 to 34 |
| The two signatures of a ticket share their key's term | 22 to 16, on any processor |
| AVX2's kernels | 15.1 to 7.8. Under 32 signatures they are not used |
| IFMA's kernels, with SHA-512 in lanes | 20 to 4.6 |
| SHA-512 in lanes, with the reduction of k (once) | 1.1-1.4 to 0.5 |
| Shifts for VPMULLQ, to multiply by 19 | square roots 1.45-1.73 to 1.35-1.56, better in four of five pairs. In a whole verdict it is lost in the noise |

**The roofline,** by counting instructions for a group of 2,048, at 3 GHz with two ports of 512 bits:

| µs a signature | Floor | In a profile, at a load of about 20 |
| --- | --- | --- |
| two square roots: 66 steps of about 42 cycles | 0.9 | 1.6 |
| six additions to buckets, of about 450 cycles with their moves, and the buckets' sums | 1.0 | 2.3 |
| SHA-512, scalars and copying | 0.5 | 0.9 |

So IFMA runs at about half of its floor of 2.4 µs. How much of the gap is the busy machine is not known. The kernels that only compute are about 1.5 times slower than their count,
and the Go that picks buckets takes 0.35 µs. Not tried: picking buckets in assembly, one kernel that gathers, adds and scatters, and keeping keys decoded, which saves one root for 32 bytes or more an account.
Scalars of our own would save up to 0.4 µs, and would be more cryptography to trust.

**A wrong guess.** The goal of 27 µs over all nodes came from a prototype that took about 2 µs in large groups and 5 in a group of 8. This code takes over twice that.
Adding up a ticket at a gateway, in groups of 64, and six nodes' groups of 2,048 gives 38-43 µs with IFMA, where the library gives 183-203 on the same busy machine.
With AVX2 it gives 70-90, against 137-207. Those are sums of benchmarks, and not a cluster's profile.
