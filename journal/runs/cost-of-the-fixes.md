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
