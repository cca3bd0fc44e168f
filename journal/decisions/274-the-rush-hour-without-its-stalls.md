# 274: Does one machine carry the national rush hour, now that its stalls are gone?

**This is a record of its time.** Its figures are not those of today's code.

Once in two runs its p99 was within 50 ms. Its worst 5 s missed 100 ms in both.
The changes are in [240](240-what-the-edge-costs.md), [241](241-cold-connections.md), [244](244-what-stalls-the-national-rush-hour.md), [245](245-taking-turns-at-each-block.md),
[248](248-what-a-lost-site-adds.md) and [256](256-writing-past-the-cache.md), with what each gains alone.

## With IFMA

The command is [207](207-the-rush-hour-with-ifma.md)'s, on the same virtual 32-core EPYC. Every run was `ok`, with level lags and no standby lines. They were not made in turn.

| Commit, seed | p50, ms | p99 | Worst 5 s | Longest | Sent late by, p99 | Servers, µs | Generator | Written, bytes | Cores that the host took |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3ea9b2c2, 3, for 270 s under a profiler | 5.5 | 347 | 903 | 5,000 | 254 | 161 | 68 | 2,700 | |
| 8e4ca261, 4 | 5.7 | **45.1** | 111 | 185 | 11 | 141 | 45 | 2,503 | 0.6 |
| 8e4ca261, 5 | 11.4 | **388** | 705 | 1,774 | 243 | 154 | 55 | 2,414 | 4.6 |

With seed 4 no second outside the burst had a p99 over 41 ms, and the median one had 9.3. The burst's seconds had up to 148, and in the worst of them the generator sent 112 late.

With seed 5 the median second had 28 ms. The bare echo's p99 was 28 ms too, before any load, against 3.1 with seed 4. So we put the difference down to the host.
Other tests ran beside it once its load had ended, which may have added to its processor time.

## Without IFMA, in turn

`kestrel-lab bench --accounts 4000000 --gates 9000 --rate 100000 --duration 140s --declined 0.1`, on a separate 32-core EPYC. Every run was `ok`, with level lags. Each commit had its own generator.

| | Seed | p50, ms | p99 | Worst 5 s | Sent late by, p99 | Servers, µs | Generator | Written, bytes | Cores waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3ea9b2c2 | 701 | 12.7 | 347 | 506 | 300 | 237 | 63 | 2,407 | 89 |
| be927711 | 701 | 13.7 | 98 | 192 | 56 | 220 | 46 | 2,142 | 382 |
| 3ea9b2c2 | 702 | 900 | 5,055 | 5,296 | 4,993 | 230 | 65 | 2,404 | 440 |
| be927711 | 702 | 7.1 | 16.8 | 34 | 2.8 | 208 | 39 | 2,172 | 2 |
| 3ea9b2c2 | 703 | 12.1 | 426 | 691 | 368 | 235 | 64 | 2,453 | 84 |
| be927711 | 703 | 7.5 | 20.0 | 122 | 3.6 | 217 | 42 | 2,184 | 56 |

**Most of the old tail was the old generator's lateness,** so much of this gain is in the measuring. The servers take 8% less.

## Faults

One run each of `lab/stress -accounts 200000` at 10,000 a second, after [N940](../bugs/N940-a-gate-trusted-a-dead-gateway-for-a-second.md). Two ran at once, on 16 cores each. All were `ok`.

| Case | Target | Measured |
| --- | --- | --- |
| `gateway-pause`: longest, ms | 100 | 36 |
| `leader-kill`: longest | 221 | 198 |
| `gate-loss-1`: p99 | 40 | 30 |
| `gate-loss-5`, 40 ms away: over 500 ms | 0.02% | 2 of 300,089 |

Before that fix they ran on eight cores each of a full machine, with the generator 93 to 1,199 ms late. `gate-loss-1` had a p99 of 67 ms, and `gate-loss-5` of 118. The far case and `gateway-pause` each had a third of their taps over 500 ms.

## Next

Only the burst is left. Fewer loops in the generator were best in one short run of 240, and the followers are the peak within each block. Three runs in turn with a67a205 are still owed.
