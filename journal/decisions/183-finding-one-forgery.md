# 183: How is one forgery found in a large group?

**This still holds.**

**The problem.** When a group's equation failed, every signature was verified alone. One forgery among 2,048 made the group cost about four times as much.

**The options.** Halving finds one forgery for about one more pass, but a forger who spoils every half makes it pay a pass at each of five to eight levels, and then verify each all the same.
That was argued, and not built. What was built cuts a group that fails in eight, searches each part in the same way, and stops trying parts once two have failed.
One forgery then costs little more than a second pass, and a group full of them wastes a quarter of a pass at the first level, and a sixteenth at the next.

A part must be cheaper together than singly, so it has at least 64 signatures with IFMA, and 8 without. No signature is refused by inference: only its own equation does that.
Each try draws new coefficients, so a forgery's chance is 2^-128 at each level.

µs a signature, three runs each (`-bench Verify/forged`, on the machines of [181](181-signatures-in-lanes.md)). The EPYC's host was busy during the first.

| One forgery | Each alone, at 001f3a64 | By parts | None forged | All forged |
| --- | --- | --- | --- | --- |
| IFMA, 2,048 | 19, 15, 16 | 11, 11, 11 | 4.8, 4.6, 4.7 | 19, 17, 18 |
| AVX2, 2,048 | 63, 38, 38 | 25, 34, 21 | 9.4, 8.0, 7.8 | 42, 41, 41 |
| AVX2, 256 | 66, 41, 41 | 46, 54, 40 | 14, 11, 11 | 66, 45, 45 |
| portable, 2,048 | 79, 53, 53 | 37, 49, 36 | 20, 16, 15 | 59, 57, 58 |

The library takes 43-66 for any forged group of 2,048. So the portable method is a third slower than the library when all are forged.
**The search gains nothing for a gateway's 256,** where a part is hardly cheaper together than singly. With IFMA such a group is not cut, and one forgery takes it from 6 to 18-20 µs,
which is still less than the library takes for an honest one. A gateway's tokens limit how often that happens.
