# 016: Which transport and batching give a tap low latency?

**This holds in part.** Framed connections and groups hold. A poll loop reads them ([031](031-gateway-poll-loop.md)).

The first complete system ([the baseline](../../docs/performance.md)) did the obvious thing
at each step: a Connect stream for each gate, every tap sent on the moment it arrived, one
batch a block, and all cores for any big job. It kept every promise at 30,000 payments a
second, and was slow. These are the changes since, in the order in which they were found.

Unless it says otherwise, a figure is one run on 10 separate machines 1-2 ms apart, with
4 million accounts and 9,000 gates at 30,000/s, before TLS.

| | p50 ms | p99 ms | the player's CPU µs a tap |
| --- | --- | --- | --- |
| baseline, 60 s | 6.4 | 1,818 | 111 |
| with 1, 2 and 3 below, 45 s | 5.2 | 7-51, by the second | |
| with 4 as well, 150 s | 4.8 | 9.7 | 57 |

The first three went in together, so their shares of the gain are not known.

## 1. A bare connection for each gate

An HTTP/2 stream hands each message between several goroutines at both ends, and a gate
sends three messages a second, so nothing is ever amortized. The alternative keeps the same
protobuf messages and the same port, but upgrades an HTTP/1.1 request to a bare connection
(`api.Line`). The Go client uses it; the Connect stream stays for everyone else, behind the
same handler.

## 2. Groups half a millisecond apart

The guess was that groups would form by themselves under load, as each stage took what had
piled up. They did not: with eight idle checkers nothing ever piles up, and 1.8 million taps
made 1.08 million Raft entries. Each entry costs a dozen packets, the links stalled for up to
a quarter of a second, and a healthy leader lost an election.

Bounding the groups in flight was considered and not built: the slots come free together, so
groups leave in bunches and a tap then waits a whole round trip. Instead a gateway lets 0.5 ms
pass between groups. A lone tap still leaves at once. That gave 9 taps an entry, and
signatures checked in groups (22 µs each in large ones) and not alone (78 µs).

## 3. Small batches, and few cores for settlement

A 4.5 MB batch every 2 s hit three base nodes' disks at one instant, and then five processes
verified it on every core they had. Batches are now sealed at 512 KiB and posted at once.
Settlement has 24 blocks of slack, so it uses one core, and two more for each block that it is
behind (`parallel.Runner.Paced`).

## 4. One slice

What remained was a spike every few seconds, growing from 16 to 51 ms. It looked just like the
garbage collector, but its trace showed cycles of under 10 ms at other moments. The spikes came
at seconds 10, 13, 17, 21, 27, 34 and 42 in two different runs: a ratio of 1.25, which is how Go
grows a slice. It was the index of the Raft log, copied under the node's lock. It is in pages now.

## 5. Ten processes that each thought they had 32 cores

On one machine the spikes *were* the collector. A gateway scanned its 18,000 goroutines with
600 ms of CPU in 24 ms, on every core, and every other process waited. With each process told
that it had 6 cores the p99 of a 25 s run fell from 8.2 to 4.0 ms (1 million accounts, TLS).
Local clusters now give each node a quarter of the machine.

## 6. Failover that fed on itself

A gate left a gateway after 300 ms of silence, and dialled the next. With TLS, on a machine
that other work had overloaded, that never recovered: slow answers made 9,000 gates hang up,
their handshakes made the answers slower, and a third of the taps were never confirmed.

Now a gate keeps an idle second connection, so leaving costs no handshake, and each departure
doubles its patience until things are calm. The price is twice the connections at gateways.
The longest wait of any tap, in one run at 30,000/s on one machine:

| | killed | paused | cut off |
| --- | --- | --- | --- |
| the sequencer's leader | 192 ms | 191 ms | 185 ms |
| a gateway | 163 ms | 286 ms | 553 ms |
| the base chain's leader | 46 ms | 20 ms | 18 ms |

The 553 ms was the doubling itself: that fault came 6 s after the pause, and calm then took
10 s. It now takes four times the current patience, and 27 later faults gave at most 365 ms.

## 7. The followers' disks

The first full-size `reorg` drill missed its target, with a worst-5-s p99 of 335 ms, and the reorg
looked guilty. But the sequencers' own histograms showed slow syncs, in seconds when the disk was
writing up to 1 GB, and the spikes came 32 s apart, before the reorg too. That is how often a
follower saves a checkpoint, and it synced its receipts only then: 150 MB at a time, and far more
after a reorg. It now syncs as it writes, and so does every large file. The same drill then gave
21 ms, and the p99 of the whole rush fell from 48 to 8 ms. A smaller bump still comes at that
interval; the index's flush is the next suspect.

## A wrong answer that retries caused

A paused gateway woke and forwarded a tap which its gate had long since sent elsewhere, and had
been told was declined. By then the rider had money, so someone who was turned away was
charged: 204 times in 400 in a workload built to show it. Dropping the taps of a gate that has
hung up left 2 in 800, because that is a race. Answering "unknown" after any retry would be
right, and useless to a gate. So every tap carries a random number that its retries share, and
the sequencer remembers the last 262,144 that it declined (`ordering.Tap`).

The base chain had the same fault, and at first only the racy cure: a node checked that its caller
was still there. That passed 16 runs and then failed in CI, where a paused node queued a forced
request that another had refused. Now a client numbers its tries, and the replicated machine
ignores one that comes after a later one.
