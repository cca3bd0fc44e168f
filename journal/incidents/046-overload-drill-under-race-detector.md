# 046: The overload drill failed under the race detector

## The problem

On a new machine `.ci/run` failed: the small `overload` drill confirmed none of the 94 taps that follow its flood. It asks for one, within 8 s of the flood's end.

## The system or the test

We first suspected the last fixes, since two runs of `cd9b925` confirmed 17 and 18, and two of `292d35c` only 4 and 7. An independent review took more samples.

| Taps confirmed, of 94 | `cd9b925` | `292d35c` |
| --- | --- | --- |
| With the race detector, 11 runs each | 0 to 18, mean 8.8; one run failed | 0 to 18, mean 7.3; two failed |
| As shipped, 12 and 16 runs | 94, but for a 92 and a 90 | 94, but for a 56 |

With the detector, ten nodes on one core need 25 to 64 s to work through the flood. The test had passed only when a few taps slipped through that backlog. It was asserting on speed.

We considered a cap on the taps that a gate has on their way, and did not build it. The test's 18 gates send 2,500 a second each and a real one sends three, so it would have helped only the test.

## The replacement

The drill is unchanged, and under the detector it is now run twice. One run has the nodes as shipped, and every limit. The other has the detector in the nodes,
and holds the same 94 taps back until the gateways fall quiet; it confirmed all of them in six runs of six. The review planted bugs to compare.

| Planted | The old test | As shipped | With the detector |
| --- | --- | --- | --- |
| A gateway stays busy for ever | caught | caught | caught |
| A gate's window shuts for good | caught | caught | caught |
| A gateway stays busy for 20 s | caught | caught | missed |
| A data race in saying `busy` | caught | missed | caught |
| Busy for 20 s, only with the detector | caught | missed | missed |
| A window never grows again | missed | missed | missed |

What is given up is the 8 s limit for nodes with the detector, which correct code missed in 3 runs of 22.

## What is left

A starved gateway goes on working for riders who have left: in one such run it counted 22,000 confirmations, of which riders got 1,700 in time. The others were told "outcome unknown", which is true.
