# 740: How does an office book a country's taps?

**This still holds.** Its figures have since improved ([842](842-where-an-offices-time-goes.md)).

[The log](640-how-does-the-office-answer-from-the-log.md) was a set of entries sorted by rider. A tap was six of them at random places (three records, its ticket, its time and its payment), each looked for before it was written,
and its rider was reckoned up to three times. The target is 100,000 taps a second from 100,000 gates, at 20 µs of CPU each.

## The floor

Each gate uploads ten taps at a time, and asks for the standing as often. So a tap is a fifth of a call, a tenth of a signature made and of one checked, a line of a statement, and about 200 bytes that do not compress.
By the profile below, the calls and signatures alone come to about 20 µs a tap on this machine. **I had put them at 6,** from figures for a bare server on a core with warm caches.

## Where the facts go

| Option | Against |
| --- | --- |
| Fewer named entries: one for a ride and one for its payment | 200,000 random inserts a second into one B-tree, in appends that take turns |
| Pages in order, and at each office pointers by rider | A sheet is a random read of the log for each tap, over the network |
| Pages in order, merged in the log into runs by rider | It is a merge tree of our own inside PostgreSQL |
| **Pages in order, and at each office a copy sorted by rider** | Each office's cache is twice the log, and a new one reads all of it, as it did before |

These were weighed on paper, and only the last was built. A page is a group of uploads or a page of a statement, with each ticket's payment once.
What changes at every upload, how much of a segment the log has and a gate's report, is an entry with a version, which an append replaces only if it is the one that was read.
So two offices never add one piece twice. The statement's cursor is such an entry too: of two offices that read the chain one goes on, and a long read resumes.

## Who is reckoned

A *plain ride* is a confirmed opening and its passage in one upload. It waits in a table in memory for its payment, and the pair moves only the totals. Its rider is reckoned at the next *repricing*,
which waits a block for each thousand riders of the last, so it follows at once in a town and daily in a country. All other news has her reckoned at once.

The totals are a tally of all plain rides and payments, plus each summary's difference from its rider's own tally. So the table need not be stored: a start reads the last minutes' pages again.
The test world now checks after every turn that repricing changes no total. One error is left, and mends itself in 70 blocks: a second passage on a ticket whose payment is already final shows as unsettled, if its gate's clock is over two minutes fast.

## What it costs

`lab/officebench` has 100,000 gates on 2,000 connections, and 2% of taps that are not plain. **These are single runs on a machine with a load of 290 to 390 on 32 cores,** so only the office's CPU means much. Every run's books were right.

| | µs a tap | Bytes a tap, in the log and the cache |
| --- | --- | --- |
| The named entries, 500,000 taps | 387 | 676 and 72 |
| Pages, side by side with that | 77, and 28 to reprice | 186 and 356 |
| Pages in PostgreSQL, a million taps | 83, and 28 | 278 and 472 |
| A backlog of 600,000 whose payments came first | 184, and 58 | 159 and 575 |

By itself, HTTP/1.1 took 144 to 99. Filters by rider, signatures by the group and signing updates once were made together, with reading only changed balances, and gave 120 to 109 in runs of 1.5 million.
Reckoning a busy rider once a turn, and not watching her for a plain ride, took sheets from 26 µs a tap to 6. **The target of 20 µs is missed.**

Old and new were then run in turn on a machine of their own, with 32 cores and no IFMA, and 400,000 taps. Booking counts until the last is paid in the books, so in so short a run it is mostly the wait for turns.

| | Taken in a second | Booked a second | µs a tap |
| --- | --- | --- | --- |
| The named entries | 39,200, 18,200 and 42,300 | 11,000 in the last; two had not ended in 55 s | 491 |
| Pages | 132,400 and 123,500 | 55,900 and 45,800 | 79 and 86 |

A third run of pages, of two million taps on a crowded host, took in 111,200 a second, and had not booked them when it was stopped after 45 s. Three runs of three million, before a busy rider was reckoned only once a turn, had not ended in 130 s.
**So a lasting 100,000 a second has not been shown,** and neither has the repricing of 30 million.

## What stands in the way

- **Calls.** Go's server, TLS and the kernel take about 65 µs for each here. A cache in front takes half of them. Fewer uploads would delay what a phone is told of its ride.
- **Addresses.** A statement has them in bech32, and the library takes 3.5 µs to read one. A statement in bytes would save that, and the follower's writing of it.
- **The index** is one Pebble tree for all 13 months, so merges will cost more as it grows. Keys that begin with the month would bound that.
- **A tariff.** Repricing reads 40 days of a rider's taps, for her caps, so its cost goes by her history and not by her news. That was not measured.
- **A backlog** whose payments came first is no pair, so each of its riders is reckoned twice.
- A process here may open 20,000 files, so the 100,000 gates shared a few thousand connections. Heartbeats, one in 20 s from each gate, are not in the benchmark.
