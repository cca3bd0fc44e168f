# 842: Where does an office's time go?

**This still holds.**

[740](740-how-does-an-office-book-a-countrys-taps.md) left booking at 46,000 to 56,000 taps a second and 79 to 86 µs each, and a run of two million taps had not ended in 45 s.

## Why that run had not ended

I suspected a cost that grows faster than the taps, and found none that matters at that size. Two million ended, at 71 µs each, which is no more than 400,000 had cost. But the last was booked 41 s after it was final.
**The likely cause is a queue:** at 50,000 a second, two million and the wait for finality take 48 s, which is more than that run was given. One goroutine indexed each page, read its news, looked its gates up and matched its payments, which the profile puts at over 8 µs a tap.
Another read the statement, where 4.5 µs a line went on bech32. That run was not repeated on its own machine.

One cost does grow: a rider who is reckoned is read from her last closing on, so the busiest are read again in every turn. That is 3 µs a tap here.

## What was changed

These are from profiles of two million taps, one run each, on a machine with a load of 120 to 160 on 32 cores.

| Change | µs a tap before | After |
| --- | --- | --- |
| Addresses and orders are read by tables, in 100 lines that a test compares with the library | 4.9 | 1.1 |
| The embedded log keeps the gates' small entries in memory | 5.2 for its views and appends | 2.7 |
| A duty of its own indexes the log, so the bookkeeper does not | 3.5 | 4.3, off its path |
| Totals are added without allocating, and riders summed up on every worker | 6.3 on the repricing's one goroutine | not measured alone |

A run with the old and the new in turn had a million taps, on three cores that the gates shared. Other work kept the machine's load between 30 and 190, so the rates are those of three crowded cores. Every run's books were right.

| | µs a tap, to book | Booked a second | µs a tap, to reprice | Repricing, in seconds |
| --- | --- | --- | --- | --- |
| Before | 75.6, 80.1, 69.4 | 20,700, 20,600, 23,600 | 31.7, 35.2, 32.3 | 18.4, 19.6, 19.5 |
| After | 65.3, 68.0, 54.3 | 24,100, 24,800, 28,800 | 22.0, 23.1, 23.4 | 13.7, 11.4, 14.8 |

**20 µs is missed, and a lasting 100,000 a second is still not shown:** there was no run on a machine of its own. At the flat fare, 30 million would be repriced in 5.7 to 7.4 minutes on those three cores, if the cost stayed as it is for one million.

## The night

`officebench -capped` has a tariff that caps a day at one fare, and checks the returns by a sum that is weighted by rider. Its operator answers in 20 ms and keeps every gap between orders, which a real account does not. Each of these is one run, on a crowded machine.

| | Repriced | All returns sent |
| --- | --- | --- |
| 400,000 taps and 95,000 returns, with a balance asked for every 300 | 9 s, at 29 µs a tap | 29 s after the night began |
| 3 million and 633,000, with one for every 4,096, and signing and reading on every worker | 76 s, at 71 µs with the returns that had begun | 159 s |

At that pace 30 million take 13 minutes to reprice, and their returns 27. With 300 on their way at a time, returns cannot pass 15,000 a second.

The first large run never ended: the report said `pricing` for as long as any page was newer than the last repricing, as the returns' own are. It now says so only while a ride waits.

## What stands in the way

The floor is about 10 µs a tap: 4.6 in the kernel for a fifth of a call, 2.6 for a tenth of a signature made and of one checked, and the rest to hash, encipher and copy. By the second profile, of 60 µs:

| µs a tap | | The next step |
| --- | --- | --- |
| 18 | HTTP, TLS and the kernel, with the standing's bytes | The standing in the answer to an upload would halve the calls. A gate's two loops would have to become one |
| 12 | The index, and Pebble's merges | Sorted files taken in whole, in place of the memtable |
| 8 | Reading an upload, and signing its answer | |
| 6 | The collector | A page is decoded twice, and an upload once more |

**History is the larger cost, and no run has any.** A sheet takes about 15 µs for each tap on it. Under a tariff a repricing reads 40 days, and a return the whole retention.
So a night of 30 million taps would take about 18,000 s of CPU to reprice, by arithmetic alone. A reach that goes by the tariff's longest cap would cut that, but must allow for a later tariff with a longer one.
