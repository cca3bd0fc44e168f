# 842: Where does an office's time go?

**This still holds.**

[740](740-how-does-an-office-book-a-countrys-taps.md) left booking at 46,000 to 56,000 taps a second and 79 to 86 µs each, and a run of two million taps had not ended in 45 s.

## Why that run had not ended

I suspected a cost that grows faster than the taps. **It was a queue.** Two million cost 71 µs each, which is no more than 400,000 did, and in that run the last was booked 41 s after it was final.
One goroutine indexed each page, read its news, looked its gates up and matched its payments. Another read the statement, where 4.5 µs a line went on bech32. So gates were answered faster than either could follow.

One cost does grow: a rider who is reckoned is read from her last closing on, so the busiest are read again in every turn. That is 3 µs a tap here.

## What was changed

These are from profiles of two million taps, one run each, on a machine with a load of 120 to 160 on 32 cores.

| Change | µs a tap before | After |
| --- | --- | --- |
| Addresses and orders are read by tables, in 100 lines that a test compares with the library | 4.9 | 1.1 |
| The embedded log keeps the gates' small entries in memory | 5.2 for its views and appends | 2.7 |
| A duty of its own indexes the log, so the bookkeeper does not | 3.5 | 4.3, off its path |
| Totals are added without allocating, and riders summed up on every worker | 6.3 on the repricing's one goroutine | not measured alone |
