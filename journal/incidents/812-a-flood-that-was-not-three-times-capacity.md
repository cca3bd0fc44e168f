# 812: The test's flood was not three times capacity

## How it showed

`TestThreeTimesCapacityIsShed` gave up after 300 s in CI, waiting for two thirds of its flood to be turned away. It had passed at `ff64694b`. It logged no counts, and now does.

## Cause

Its 16 lines send as fast as the gateway reads, so their sockets are always full. The share that is shed is then one less the rate of serving over the rate of reading, and nothing made that two thirds.
[135](../decisions/135-one-pool-of-tests.md) had seen three fifths. The first 18 s on eight crowded cores with IFMA, once each:

| | Confirmed, millions | Told to try again | Share | Sent and unanswered, thousands | Gateway's peak at 12 s, MiB |
| --- | --- | --- | --- | --- | --- |
| `ff64694b` | 1.67 | 1.27 | 43% | 315 to 363 | 193 |
| After [811](../decisions/811-how-much-time-must-a-tap-have-left.md) | 1.67 | 1.06 | 39% | 310 to 337 | 194 |

Both answer all that they read, and hold no more as time passes. After 32 s the payments are final, and the lookup's queue sheds nine tenths, which may or may not make up the arrears in time.
On nearly quiet cores `ff64694b` had confirmed 6.1 million by 32 s and shed 1.2, or 16%, and then shed 85,000 a second. So it could pass only after minutes.
The new program had 6.6 and 1.0 million there, in the new test's first stage. In a run that others starved it confirmed only 0.56 million and passed the old test in 32 s. The failed run itself was not reproduced to its end.

## The test that replaces it

The product is unchanged. The flood, the 2,000,000, the two thirds, the 384 MiB and the checks afterwards are the same. There are two stages, each counted by itself.

1. The verifiers are the limit, until 1,000,000 are shed. It also ends at 8,000,000 confirmed, for a machine on which they keep up with the reading. A slow gateway that never sheds, as in [027](027-overload-collapse.md), reaches neither.
2. The way to the sequencer carries one tap for each four that gates send, until the old condition holds.

A slower verifier would have been simpler, but is still a race between two speeds, and once hid [N583](../bugs/N583-a-long-flood-took-a-replica-past-its-test.md).

It passed eleven times in eleven, on one to eight shared cores, in 33 to 60 s, with no node over 230 MiB. Over 98% of the refusals were `busy`.
A planted gateway that keeps what it cannot serve had not passed after three minutes, and had taken 627 MiB.
