# 770: How cheaply can a machine without IFMA verify a signature?

**This still holds.**

## The problem

At 100,000 taps a second on an EPYC with no AVX-512, the servers took 215 µs a tap. A gateway checks two signatures of each, and the leader, every base node and every follower one.
In a profile with AVX2 forced, signatures were over a quarter of all the servers' time. The gateways had two fifths of that, in groups of a few dozen.

## The roofline

A signature in a batch of 5,600 takes two square roots, which are 504 squarings and 40 products, and the worth of 42 additions of points, which are 7 products each. Four lanes share an instruction, and an EPYC runs four a cycle.

| Instructions that compute, for four lanes | Ten limbs, `VPMULUDQ` | **Five limbs, as doubles** |
| --- | --- | --- |
| A squaring | 183 | 130 |
| A product | 278 | 182 |
| An addition of points; its moves to and from the stack | 1,925; 411 | 1,342; 306 |
| A signature, in thousands | 46 | 32 |
| At 3.25 GHz, µs | 3.5 | **2.5** |

Hashing and the scalars add about 0.6, so the floor is 3.1 µs.

## What was built

1. **Products as doubles.** A fused multiply-add with 2^103 gives the high half of a product of 51-bit limbs, and a second gives the low half exactly. The idea is Emmart, Zheng and Weems's (ARITH 2018).
   Both instruction sets now have the same limbs and carries, so the generator lost its splitting and joining, and the assembly is a quarter shorter.
2. **The generator spills what is needed last,** where it spilled what lives longest. That was not timed apart.
3. **Lanes from 11 signatures,** where it was 32: their fixed cost fell with the rest.
4. **SHA-512 in four lanes.** On the machine with IFMA, with AVX2 forced, hashing and copying went from 0.69 µs to 0.45.

Alone, 1 and 2 took eight additions of points from 419 ns to 265 there, and 64 squarings from 280 to 211, in the best of five runs. The figures that count are from a quiet EPYC of family 25, with no AVX-512. Old and new ran in turn, three times each.

| µs | Before | After |
| --- | --- | --- |
| A signature in a batch of 5,600 | 6.7, 8.4, 8.4 | **4.7, 4.6, 4.8** |
| In 64, as tickets | 13.5, 14.2, 12.8 | 8.4, 9.7, 7.3 |
| In 16, as tickets | 20.7, 22.4, 23.2 | 15.8, 14.6, 16.7 |
| Each alone, as among forgeries | 30, 36, 40 | 23, 23, 27 |
| **All servers, a tap** | 215, 212, 217 | **194, 194, 180** |
| Gateways; base nodes; followers, the medians | 69; 52; 34 | 59; 45; 30 |
| The p99 wait, ms | 20.4, 17.7, 23.3 | 23.6, 16.6, 14.4 |

The first rows are `go test ./internal/lanes -bench Verify`. The others are `kestrel-lab bench --by-deposit --accounts 2000000 --gates 4000 --rate 100000 --duration 12s --declined 0.1 --block-time 500ms`, at 027c5aa6 and with this change and [771](771-what-does-a-deposit-cost.md).
Every audit was `ok`. `GODEBUG=cpu.avx512f=off` takes this path on any machine. With IFMA only the spills changed, and no gain or loss showed above the noise.

So a batch is at 1.5 times its floor. **The goal of 140 µs is missed:** by these rows signatures are now about 50 of the 194, so free ones would barely reach it. The rest is the cost of a round.

## Why it can still be trusted

The proof of [182](182-trusting-the-verifier.md) now knows doubles. Each sum must be exact or lie within one exponent, and a rounding is a new unknown, like a shift's quotient. It still fails without any one instruction of a squaring.
The halves carry their exponent bits, so sums wrap on purpose. The proof therefore works modulo 2^64, and demands an exact range wherever a word is shifted right, masked, multiplied in part or given back.
The processor is asked too, with limbs at their limits, and the published cases and the fuzzer run down the new path. Where there is IFMA, the tests of AVX2 hash with AVX2.
With seed 7700 the fuzzer judged 6,955,934 signatures with AVX2, among them 67,202 forgeries, and no verdict differed. That is far fewer than the older arithmetic had.

## Not built

The gains are by counting, in µs a tap over that whole cluster.

| Option | Gain | Why not |
| --- | --- | --- |
| Untrusted hints for the square roots, from gateway to leader | 2 | 64 more bytes between sites, on a tap of about 200 |
| The same through the base chain | 10 | Two thirds more bytes in its log and to every follower, outside the blocks, and a second way to decode |
| Groups of four batches, with 13-bit digits | 2 | Each worker would need 20 MB, and a job would be four times as long ([N382](../bugs/N382-forged-batches-took-the-cores-from-the-next-block.md)) |
| The last 224 doublings of a small group in four lanes, or on the library's curve | 3 | One more kernel or path. **It is the next step:** a gateway's group has a fixed cost of about 120 µs |
| Short coefficients for the keys too, by a lattice | none | A choice among 2^128 takes 380 bits for the pair, as now |
| Replicas compare roots at every 16th block | 2.4, by the study | A replica that has gone wrong would confirm taps for 30 s longer |
