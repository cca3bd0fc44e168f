# What the fixes since `8ffac259` cost a tap

`kestrel-lab bench --accounts 100000 --gates 100 --rate 5000 --duration 15s --block-time 200ms`, alone on 32 cores of an AMD EPYC. The two commits ran in turn, three times each.

| | `8ffac259` | `b2010682` |
| --- | --- | --- |
| Wait, p50, ms | 3.17, 3.08, 2.88 | 3.12, 3.16, 3.23 |
| Wait, p99, ms | 7.56, 5.98, 5.73 | 6.22, 6.09, 6.43 |
| Sequencer, µs a payment | 489, 474, 446 | 486, 488, 495 |
| Gateways, µs a payment | 224, 211, 197 | 217, 215, 221 |
| All processor time, s | 109.6, 104.5, 98.8 | 107.4, 107.5, 109.1 |

The median of the processor time is 2.8% higher, which is inside the older commit's range.
That covers the changes to the sequencer, the gateways and the Go client, such as S1, S6 and S8. It does not cover `kestrel gate`'s journal, which the benchmark does not use, or national rates.

The same, on another such machine, whose host was busier. Its virtual cores waited 0.3, 12 and 2 s in the older commit's runs, and 1, 18 and 8 s in the newer's.

| | `8ffac259` | `acfb1954` |
| --- | --- | --- |
| Wait, p50, ms | 3.38, 3.58, 3.61 | 3.43, 3.94, 4.17 |
| Wait, p99, ms | 8.45, 9.53, 7.76 | 7.35, 12.96, 11.23 |
| Sequencer, µs a payment | 523, 525, 550 | 531, 519, 588 |
| Gateways, µs a payment | 241, 244, 242 | 239, 247, 273 |
| All processor time, s | 115.5, 117.3, 120.2 | 116.8, 116.9, 128.8 |

The median of the processor time is the same. That of the p99 is 2.8 ms higher, and these runs cannot tell whether the host or the fixes did that. [A2](../bugs/A2-base-nodes-never-compared-their-blocks.md) adds a sync for each block, on a disk that all nodes share here.

The same on a quiet host. Each run then started `kestrel up`, and timed 120 scans at `kestrel gate`, one at a time, from the code on its input to `open` on its output.

| | `8ffac259` | `501009b5` |
| --- | --- | --- |
| Wait, p50, ms | 2.97, 3.27, 2.93 | 2.93, 2.98, 3.06 |
| Wait, p99, ms | 37.55, 6.05, 5.57 | 5.77, 5.63, 6.16 |
| Sequencer, µs a payment | 455, 504, 455 | 461, 468, 476 |
| Gateways, µs a payment | 208, 228, 205 | 202, 208, 209 |
| A scan, p50, ms | 2.79, 3.12, 3.07 | 3.32, 3.09, 3.09 |
| All processor time, s | 124.2, 134.2, 125.5 | 130.3, 130.5, 131.2 |

Each median is inside the older commit's range. This disk syncs quickly. With 50 ms a sync, one review saw scans that came back to back take 221 ms, against 173 before [the journal's second copy](../bugs/N1326-a-damaged-opening-at-risk-loses-its-order.md).

The benchmark alone, after later fixes:

| | `8ffac259` | `fe40fbc8` |
| --- | --- | --- |
| Wait, p50, ms | 3.43, 3.16, 3.24 | 3.41, 3.09, 3.09 |
| Wait, p99, ms | 9.23, 6.69, 6.23 | 7.12, 6.16, 5.82 |
| Sequencer, µs a payment | 520, 481, 501 | 518, 485, 476 |
| Gateways, µs a payment | 241, 215, 222 | 233, 213, 212 |
| All processor time, s | 116.2, 106.3, 109.2 | 113.5, 107.0, 105.5 |

And for [N1680](../bugs/N1680-a-stale-balance-while-a-post-hangs.md), which adds one flag to a tap's path:

| | `a29cc8d3` | `664de7dd` |
| --- | --- | --- |
| Wait, p50, ms | 3.10, 3.05, 2.76 | 3.01, 2.98, 3.29 |
| Wait, p99, ms | 6.12, 6.41, 5.15 | 5.54, 5.64, 6.34 |
| All processor time, s | 108.3, 105.6, 97.8 | 105.0, 102.4, 112.4 |
