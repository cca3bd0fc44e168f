# 030: Can one sequencer order 300,000 payments a second?

**This is a record of its time.** Its figures are not those of today's code.

## The problem

300,000 payments a second over 40 million accounts, on machines of eight cores. The first try, at 200,000/s through 16 gateways,
had a p50 of 345 ms. The leader used only 3.5 cores, but the one goroutine that executes was 82% busy, at nearly 4 µs a tap.
Each of the four things below hid the next. All figures are from rented virtual machines, whose speed varies by half.

## 1. Executing is waiting for memory

Most of the 4 µs was cache misses: the key's slot, the key, the account's row, and a Go map of the requests that are not yet final.

- **Shard the accounts over several sequencers.** A payment touches two accounts and gets one position, so this would change the protocol. Not built.
- **Look keys up on other cores.** It adds a wake-up to every tap's wait. Not built.
- **Let the misses overlap.** Chosen. `account.Warm` reads the slots of 64 keys, then their keys and rows, in loops with no branch on what was read.
  Execution then runs unchanged, and finds all of it in the cache. A mistake there can cost time, but never an answer.

The map became a list in order of position, with a small table that catches up every 256 entries. `BenchmarkOrder`, taking turns on
one machine, went from 2,369 and 2,363 ns a tap to 986 and 1,112. At 300,000/s the goroutine is now 43% busy.

A rebase used to copy what it cut into one more map. Now it truncates the list, and each adopted batch remembers which of its requests failed.
`BenchmarkRebase`, which runs six million payments again, went from 21.2 s to 7.6 s. No tap is confirmed in that time, as before.

## 2. A command for each gateway

Every gateway's group was a Raft entry, so each new gateway added messages and wake-ups on all three replicas: some 16,000 entries a second.
The leader now joins groups while a command is under way, and sends one at most every 500 µs. At 300,000/s that is 1,450 a second.

With two gateways at 30,000/s it buys nothing: 45 s without it gave a p50 of 6.2-6.4 ms and a p99 of 8.6-8.9, and with it 6.4-6.7 and 8.7-9.0,
for much the same CPU. We did not run 300,000/s with the new executor and without it, so its own share of the gain is not known.

Its first version gave wrong answers while a drill's censor was on. The groups' verdicts were slices of one array, and the censor
inserted into one. The chaos drill found it (`96bae42`).

## 3. Posting, one batch at a time

Taps were now quick, and the backlog grew. A batch of 512 KiB took 30 ms to reach the pool, which is 17 MB/s where 23 are needed. We took that
for a cost of each call, and put eight batches in one (`92c6b1d`). The call then took about 140 ms, and at second 155 the backlog was full. The time goes
with the bytes, because a base node receives, checks, forwards and replicates them in turn. So `12ce6c8` sends calls of 1 MiB side by side. The pool already
put children after their parents. The backlog has stayed near one block's worth since.

## 4. Freeing memory stalls a virtual machine

That run counted, but only just: p99 49.2 ms. The bad seconds came two apart, for half a minute after each snapshot of 3.2 GB. We blamed the deletion of the
old files, and were about to recycle them. But no write of the log had taken over 16 ms, and freeing 2.5 GB in a test took under a second and hardly slowed a sync.

These machines hand free pages back to their host, in passes two seconds apart, and a prune frees some 6 GB of the kernel's cache at once. Now a snapshot is dropped from the cache as
it is written, and a segment when it is full, so the same few pages go round. The pattern went, a snapshot took 7 s and not 15, and p99 was 16.9 ms.
That run also had less garbage on the leader and cheaper gateways, and we did not watch the host, so the mechanism is our best reading and not a proof.

A later run at the same rate had a p99 of 17.7 ms and did not count, because settlement slowly fell behind. The limit is now the base nodes' eight cores.

## The 130th second

At 30,000/s one second in each run had a p99 near 100 ms, just as the first payments became final. The audit hashed the whole state for the
first time then, and the collection that this set off took 92 to 210 ms on the replicas, where others took 6. It is now hashed at the start.
In two runs since, one had no bad second there. The other had 163 ms in second 134, while a gateway's host was taking up to a third of a core from it. We could not tell which was at fault.

The first second was bad too, at 430 ms, because the confirmed state copied each page that it shared with the final one. It now does that at the start.

## A bench for 90 million payments

A player that audits needs all the blocks, 25 GB and most of a machine, and sixteen of them would have loaded the base nodes more than the payments did.
Nor could their sixteen p99s be made into one. So one referee audits, and deputies only tap and [hand in their answers](../../lab/bench/README.md#a-coordinator-and-its-workers).
The checks are the same code as before.
