# 012: How does bench verify outcomes without disturbing latency?

**This still holds.**

## The problem

`kestrel bench` has two jobs that pull against each other. It has to find out what became
of every row without taking the operator's word, which means replaying the chain. And it
has to time waits of a few milliseconds on the machine that it shares with the cluster,
so whatever it spends is taken from the thing that it measures.

## The options

The figures are from a 32-core Xeon that was busy with other work.

**Ask a follower for each row's status.** Cheap to write, but a follower runs the same
rules as the nodes being checked, shows nothing of abandoned forks, and may have been killed
by the workload. Not built.

**Replay as any stranger would.** Verifying a signature took 21.7 µs in groups of 256. At
300,000 payments a second that is six and a half cores, to learn what the player knew when
it signed.

**Replay, and know our own requests by ID.** Hashing one took 0.27 µs, but the map from ID
to row would hold 36 bytes or more for each of up to 100 million rows.

**Replay, and know them by sender and nonce.** The player hands out each sender's nonces in
row order, so two flat arrays lead from a sender and a nonce to the row. Comparing the fields
and an 8-byte hash of the signature took 0.04 µs with a warm cache, and costs 12 bytes a row.
Anything that does not match is a stranger's, and is verified properly.

We took the last. It also lets several players share a workload: each takes the others'
signatures on trust, and that is safe, since a bad one would give the base nodes a different
state root.

The audit executes a block only once it is 40 deep, so it needs no undo and holds 41 blocks
at most. Forks get lighter bookkeeping that shares no code with the bridge. A naive model
repeats each receipt, because a replay with the real rules would agree with any bug in them.

Sending had two smaller choices. Deriving a key (15 µs) and signing (18 µs) are done before
the clock starts, for up to 16 million rows. And the sender sleeps in `select(2)`: with Go's
timers the median row left 0.48, 0.41 and 0.73 ms late in three runs at 2,000 a second, against
0.10, 0.09 and 0.11 ms, which is a lot to add to a median wait of 2 ms.

## What it found

Hand-written scripts for every row and fault passed at the first try. Random workloads, with
tight balances and faults in combination, found two things in the first 40.

**A request was refused, and then took effect.** The client gave up on a silent node and was
refused by another. Then the first woke up and sent its copy on, by which time the payee was
open or the money had come. A workload made for it charged 204 of 400 declined
riders through a gateway, and at least 50 of 150 refused forced requests got in through a base
node in each of eight runs.

Gateways now drop a tap whose gate has hung up, which left 2 of 800. The same test in the base
node changed nothing, presumably because it ran before the node had read as far as the hang-ups.
Making the node catch up with its group first left none in 16 runs. Both only narrow a race.
Closing it would take a number for each attempt, and a sequencer that remembers which attempts
it has declined.

**A base node took nothing in for ten seconds after a pause.** Its link to the leader had been
dropped with proposals in it, and those waited for their timeout. The first guess was HTTP/2's
ping timeout, which is also ten seconds. It showed in 4 runs of 24, and in none of 48 once a
broken link failed them at once.

The bench had a fault of its own: a reorg that waited for a stopped base chain held up each
later fault by two seconds, and not just the next.

## What is left

Bench keeps about 110 bytes a row, so 100 million rows would need some 11 GB. One goroutine
sends all of a player's rows.

## Later: soundings

On a cluster that was already running, bench could not tell whether a deposit was credited a block early: the headers' times are by other machines' clocks, so it skipped that check.
With 200 ms blocks it passed a build that credits at depth 63 (F16). It now asks the chain's height four times a block. A height never falls, so an answer shows, by bench's own clock, which blocks did not yet exist.
`go run ./test/planted running` missed that build before and catches it now. The last moments of each block go unwatched, and so does a run with deputies, whose own clocks time the taps.
