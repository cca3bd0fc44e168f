# 182: Why trust a verifier of our own?

**This still holds.**

A verifier that accepts a forgery creates money, and one that differs from another node's splits the chain. Random tests cannot
find a lost carry that one input in 2^60 meets, so the arithmetic is proved from the assembly's text, and the rest is compared with the library.

| What could be wrong | What answers it |
| --- | --- |
| a limb overflows, or a formula is wrong | an interpreter runs each kernel's text on intervals and on polynomials modulo p, with outputs over inputs too |
| the interpreter misreads an instruction | the processor runs the same kernels on limbs at their limits |
| the assembly was edited | a test generates it again |
| the rule is not ZIP 215's | its 196 cases, CCTV's 768, speccheck's 12 and Wycheproof's 133 of the right length, down every path. They are read from the library's module |
| the Go around the kernels, the kernels that only move words, or SHA-2 | these are tested and fuzzed, and **not proved** |

In every test cluster the last base node runs on the library alone. Every cluster has a base node, and one that computes another root halts, which fails the test.
It is told by a variable, since the last release, which the tests of an upgrade run, would refuse the flag.

**Would the tests notice?** Six faults were planted by hand: a cofactor of 4, coefficients that are not random, a sign ignored, no check of the range of s,
a wrong k in the search, and no check that a key is on the curve. Five were caught. The last passed the fuzzer and the edge cases, since such a key's equation fails anyway unless k is zero.
A test now sets k to zero, and catches it. Nobody outside the project has audited the package.

## The count

`go test ./internal/lanes -run Differential -for 9m -seed N` adds to it. These ran on the verifier of 15de27dd, with the seeds 100, 101, 102, 103, 201, 202, 203, 204, 205, 206. **No verdict differed.**

| | | Share |
| --- | --- | --- |
| signatures, each also judged by the library | 1,079,041,660 | 100.0% |
| judged together with IFMA | 526,425,129 | 48.8% |
| with AVX2 | 657,476,914 | 60.9% |
| with neither | 131,754,348 | 12.2% |
| singly or by the search, with IFMA | 90,816,391 | 8.4% |
| the same, with AVX2 | 113,510,384 | 10.5% |
| invalid | 10,538,354 | 1.0% |
| made with a key or R of small order, in any of its 14 spellings | 61,872,282 | 5.7% |
| others, with a key or R of mixed order | 139,451,088 | 12.9% |
| groups with a forgery, of 3,025,493 | 1,291,956 | 42.7% |

Invalid signatures are few on purpose: a second forgery in a group would hide a failure to see the first.
The 32-core machine that ran the seeds from 201 turned out to have no AVX-512, and managed 0.7 million a second, so IFMA has the smaller share.
