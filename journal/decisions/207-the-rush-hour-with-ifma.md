# 207: Does one machine with IFMA carry the national rush hour?

**This is a record of its time.** Its figures are not those of today's code.

Not within 50 ms. It carries 100,000 a second with a third of its cores idle, and falls behind in the burst.

```sh
kestrel-lab bench --accounts 30000000 --gates 18000 --rate 100000 --duration 300s --shape surge --declined 0.1 --seed 2
```

Both runs were on a virtual 32-core EPYC with IFMA, and both were `ok`: all 27.9 million confirmations became final. Neither was made in turn with a67a205. The limit on open files left no room for standby lines.

| Commit, seed | p50 | p99 | Worst 5 s | Longest | Servers | Generator | Lags level | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 67cda4a8, 1. Builds ran beside it from second 80 | 47 ms | 17,287 ms | 31,332 ms | 39 s | 143 µs | 65 µs | no | 74 GB |
| d080c359, 2. Nothing else ran | 6.3 ms | 831 ms | 2,645 ms | 5.2 s | 171 µs | 73 µs | yes | 71 GB |

## What the second run shows

- **The burst sets the p99.** Its 2 million taps are 6% of the run. The machine was 86% busy over those ten seconds, the p50 rose to 790 ms, and the generator itself sent up to 800 ms late. Waits were under 100 ms again 3 s after it.
- **Outside the burst the median second has a p99 of 22 ms.** Of 290 seconds 49 were over 50 ms, and up to 255 but for the three after the burst. In nearly all of the worst the generator was late too, so the whole machine stalls. Why was not traced.
- **The generator is the largest process:** 73 µs a payment, against 57 for both gateways and 57 for all three replicas. On separate machines no server used half of its cores at this rate ([232](232-a-national-rush-hour-at-three-sites.md)).

## What the first run shows

It is no figure, but in its first 80 s the median second had a p99 of 10 ms, at 43% of the machine. The second run had 12.6 ms there, at 60%.
Both the code and the host differ between them, so that is not a measured regression. [226](226-where-a-taps-wait-goes.md) timed the same change of code in turn, at 3 to 12 µs more a payment.

Once behind, it stayed over 90% busy at the same 100,000 a second, and the burst cost 30 s. We guess that work grows when taps are late, and have no profile of it.

**A wrong guess:** that builds at the idle priority would not disturb a timing.

## Next

Time the two commits in turn with IFMA. Then profile the burst, beginning with the generator.
