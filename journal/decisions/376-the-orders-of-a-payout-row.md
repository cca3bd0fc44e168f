# 376: Which order does a forgotten row of a payout get?

**This still holds.**

A random one is tied to its row only by the record, so a restored record paid the row again (N1243).

| | What goes wrong |
| --- | --- |
| Refuse if any unknown order has paid the same | Built first. It strands rows, and misses a payment of the last 40 blocks |
| The same number, at the present height | An audit finds it, but only 40 blocks later. Until then a copy draws another |
| The same number, at the lowest open height, as refunds do | Base nodes show a window 40 blocks late. An account that keeps forgetting has always closed that order by then |
| **The same, in steps of 64 heights** | A row may wait up to 64 blocks |

The second and third were only argued. Every copy signs the lowest of these orders that is open beyond a reorg's reach, so the chain pays one of them.
It moves on only when that order is closed there, and the audit that follows covers whatever closed it. Rows that had consecutive orders still have.

Another purchase passes for a row's if it has the same payee, number and height modulo 64: one chance in 2^34 for each pair.
