# 290: Does a lost site now cost no tap 500 ms?

**This is a record of its time.** Its figures are not those of today's code.

## The question for separate machines

With the changes of [288](288-when-a-gate-leaves-a-slow-gateway.md) and [289](289-from-an-election-to-the-last-answer.md), at 100,000 taps a second on 30 million accounts and 15 ms between sites:
does losing the site with both leaders cost any tap 500 ms? What does a starved gateway cost, alone and beside that loss? Is the quiet p99 within 50 ms?

One machine's cores are full at that rate before any fault. The 31 machines of [248](248-what-a-lost-site-adds.md) are the fewest that compare with its runs.

## A second question

The gate's window and how nodes store things changed while the first run was under way. Does the newer code, on the same machines and through the same faults, cost riders more?

## The answer

- **Ten losses of twelve cost no tap 500 ms,** and so did all six of the newer code, at 391 to 444 ms. Of the other two, one cost two taps 501 and 508 ms.
  The other cost 935 ms at one load generator, whose host was starving it and which had waits of 1.2 s just before. The other eleven waited 472 at most.
- **A starved gateway alone costs 233 to 285 ms. Beside a lost site it costs 0.8 to 1.1 s,** which misses the target. The 17 s of 248 came from a host and not from this load, so the two do not compare exactly.
- **The quiet p99 still misses 50 ms:** 69 and 74 in the median second, with a p50 of 41 and 40. The calmest 25 s had 50. [289](289-from-an-election-to-the-last-answer.md) puts the rest down to the hosts.
- **No confirmation was lost,** in 67 million taps. Both audits were `ok`, with level lags, and the sequencer held no election but those that were caused.

## Both runs

Virtual machines with IFMA, laid out as in 248, for 69 core-hours. Each run had 335 s of load. Every 35 s both leaders were brought to the next site, which was cut off 6 s later, for 12 s.
From second 277 to 322, a load of higher priority took two thirds of one gateway's cores, in random slices. *Taken* is the most cores that a host took from a gateway's 4, a replica's 8 and a generator's 4.

| Second | 263f20aa, seed 2901: longest, ms | Over 500 | Taken | 96a4d11a, seed 2902: longest | Over 500 | Taken |
| --- | --- | --- | --- | --- | --- | --- |
| 0-10, the start | 179 | 0 | 1.2; 2.3; 1.8 | 428 | 0 | 1.7; 2.9; 1.5 |
| 10-60, quiet | 313 | 0 | 0.8; 0.8; 1.7 | 196 | 0 | 2.1; 0.4; 1.1 |
| 67, a loss | 400 | 0 | 0.8; 0.9; 1.4 | 412 | 0 | 1.8; 0.0; 0.5 |
| 102 | **935** | 1,028 | 1.9; 1.1; 2.3 | 391 | 0 | 1.8; 0.1; 0.5 |
| 137 | 403 | 0 | 1.1; 1.3; 0.7 | 444 | 0 | 0.8; 0.9; 1.2 |
| 172 | **508** | 2 | 1.2; 2.6; 0.8 | 435 | 0 | 1.6; 1.5; 1.8 |
| 207 | 398 | 0 | 1.1; 1.2; 0.8 | 398 | 0 | 1.6; 1.0; 1.2 |
| 242 | 438 | 0 | 0.7; 1.6; 1.1 | 417 | 0 | 0.9; 1.2; 0.4 |
| 277-301, a starved gateway | 285 | 0 | 0.5; 2.6; 1.0 | 233 | 0 | 0.5; 0.2; 1.5 |
| 302, and a loss | **1,089** | 802 | 0.3; 2.6; 0.8 | **830** | 962 | 0.5; 0.0; 1.2 |

A loss's figures are for the 4 s around it. Over the whole runs the p50 and p99 were 42 and 120 ms, and 40 and 92.

**Other taps passed 500 ms too.** In the first run 8,551 did, between seconds 79 and 111, all at that one generator, whose interface dropped packets.
In the second, seven did at four generators, for up to 719 ms, as a site came back at second 184. Gates made 18,000 dials in those 4 s, and hosts took 1.8 of a gateway's cores. That was not traced.

A rehearsal of 20 s on 300,000 accounts came first, with no fault or audit. Eleven generators had p99s of 56 to 60 ms. The twelfth had 122 and lost 1.8 cores, and was replaced by the one that was starved later. There was no other run.

## Left open

- A gate learns that its idle standby is starved only once it needs it, and has then to dial.
- A loss of over 8 s brings some 25,000 dials, most of them as the site returns.
- Packets here hold up to 60,000 bytes, which spares a backlog most of TCP's slow start.
