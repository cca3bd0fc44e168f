# N1583: a sequencer that was cut off confirmed after a fallback that a reorg had brought forward

An internal review's record had 17 confirmations in the 22 blocks after a fallback, and one of them was dropped.
In its script a rider queues a withdrawal and then pays her balance away. The sequencer posts both, and loses the base chain. A reorg drops those batches, and a fallback runs the withdrawal.
The sequencer still gave her payee that money, and let him ride on it.

## Cause

The rule of [N480](N480-a-sequencer-that-is-cut-off-gives-stale-balances.md) asked when a fallback could run an entry that the machine had not processed. But a fallback goes by the inbox, which a reorg takes back by 40 blocks, and which lacks whatever is unposted.

## Fix

Once the chain may be eight blocks beyond the last header that it has, the rule also counts from the oldest entry that the inbox lacked 40 blocks below the last tip.
A replica that lacks those headers goes by the final clock. That clock alone would have been simpler, but with the least deadline it stops taps eight blocks into any base outage.

The first form went by the age of the last answer from a base node. A second review saw fares confirmed and dropped as the cut healed, since an answer comes before the headers do.

## Cost

If the queue was in use just before a cut, taps stop after 24 minutes and not 26. They stop sooner by as long as batches had already gone unposted, and about 65 blocks sooner at a leader that started within 40 blocks of the cut.

## Test

`TestTapsStopBeforeAFallbackThatAnUnseenReorgHasBroughtForward`, which also checks that they stop no sooner.
