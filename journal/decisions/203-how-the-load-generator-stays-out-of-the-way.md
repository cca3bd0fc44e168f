# 203: How does the load generator stay out of what it measures?

**This still holds.**

## The problem

A profile at 30,000 payments a second gave the load generator 68 µs a payment, a quarter of what all the servers took. At 250,000 that is 17 of 32 cores.
Most of it was waking goroutines: a `client.Gate` has two for each line, and a tap passes through both.
It also kept 112 bytes for each row and 128 for its signatures, all on a heap that the collector let grow to twice that or more.
Above 40,000 a second it put the audit off, and kept every block until the load had ended. Beyond 67 million rows it signed during the load.

## Sending

| | |
| --- | --- |
| A prototype with one loop for each shard, and its own retries | 88 to 38 µs in its one run. It had no failover, copies or window, so it was not the load that gates make |
| A switch in `client.Gate` for polled sockets | Not built. It would put the lab's needs into the public library |
| **A second driver for `flow.Machine`** | The sender writes the tap itself, and a few goroutines read all lines with the gateway's own poller |

Every decision is still the machine's, and package `wire` turns its messages into bytes for both drivers.
Senders and readers rest for 150 µs at least, since a sleep costs about 30. That time counts towards the waits.

The gateway's poller does not read a socket that has bytes unsent. With that rule at both ends, two full buffers would wait for each other, so a dialled socket is always read.

## Memory

| Bytes a row | Before | Now |
| --- | --- | --- |
| Signatures, 128 | heap, up to 67 million rows | files that are read once and freed in pieces, with no limit |
| The row, its nonce, its sender's index and a fingerprint, 48 | heap | mapped files, synced before the start, which the kernel may drop |
| Blocks, 84 | heap, until the load had ended | audited as they come; only the last 40 are held |
| Answer and outcome, 64 | heap | heap |

Answers and outcomes stay in memory on purpose. They are written during the load, so in a file they would be written back to the disk
whose syncs are being timed. A check that forgot each row once it was final was also considered. But a resend may name any earlier row,
and whether a refusal can be true depends on all of its sender's rows, so it would have been a second audit, and a weaker one. No check changed.

The collector now lets 3 GiB of garbage pile up, whatever the size of the tables.

## What it gained

| One run each | µs a tap | Sent late by, p99 |
| --- | --- | --- |
| The gates alone: 9,000 lines without TLS to a bare echo, 30,000/s, twice | 23.1, 22.5 | 0.7, 0.3 ms |
| The whole generator before finality: 4M accounts, 9,000 gates, 30,000/s, 32 cores whose host was busy | 45 | 9.8 ms |
| With the audit: 30M accounts, 18,000 gates, 50,000/s | 58 | 3-49 ms in most spans of 10 s |

Of the first row, system calls are 44% and the machine's decisions 17%. The rest is mostly cache misses, since each gate is cold when its turn comes.
The last run took 13 GB, of which 9 were there before the first tap: the replay and the model each hold every account.

In three runs in turn at 30,000/s, the old generator took 88-90 µs a payment and the new one 57-60 (entry 205). At that size both peak near 6 GB.

A wrong guess: a sender was first given 40,000 taps a second, as before. But it now makes the system call itself. In a surge to 100,000/s on
a full machine three senders fell 1.4 s behind, so each now gets 25,000.

## Not done

Signing takes three multiplications a row, for the key, the payment and the proof. Nonces that step by one would make that an addition each,
but would be home-made cryptography and not the bytes that a wallet makes.
