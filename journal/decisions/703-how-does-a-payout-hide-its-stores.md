# 703: How does a payout hide its stores?

**This still holds.**

A payout of 50,000 rows took three quarters longer than at `27ebbd79` ([632](632-why-a-payout-got-slower.md)), since each row is now stored twice. In a profile of `BenchmarkOwnWork` those stores were 1.0 s on one goroutine:
0.3 s of JSON, 0.25 s of commits and 0.2 s of other work on each record. None of it overlapped the sending.

Two changes were built. The outbox encodes its records on every core. And the sender works in pages of 4,096: while one is with the operator, it stores the answers to the last and the presses of the next. A row is still on disk before it leaves.

Each program paid a cluster of its own `kestrel up`, in turn, on 11 cores of a machine at a load of 80 to 130. So the figures are noisy, and were not taken on a quiet machine.

| | Seconds, in three rounds | Median | Processor seconds |
| --- | --- | --- | --- |
| `27ebbd79` | 2.37, 2.10, 2.07 | 2.10 | 1.9 to 2.1 |
| Before | 3.68, 3.85, 3.78 | 3.78 | 3.4 to 3.5 |
| Encoding on every core, alone | 3.12, 3.49, 3.06 | 3.12 | 3.3 to 3.6 |
| With the pages | 3.18, 2.79, 2.32 | 2.79 | 3.2 to 3.5 |

The pages were not timed by themselves. **It is still a third slower than that release,** and takes as much processor time as before. That release stored no row's bytes, so it is no floor.
What is left is the work itself: a binary record would save about 0.3 s of processor time for a second codec, and bbolt's puts and commits cannot use a second core.
