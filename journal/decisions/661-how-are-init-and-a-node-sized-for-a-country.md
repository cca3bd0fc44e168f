# 661: How are `init` and a node sized for a country?

**This still holds.**

## Reading the first accounts

`init` took about 330 bytes of memory for each row of its CSV, so 62 GB at 200 million: a Go map to find repeats, columns that grew by doubling, an index, and the whole file in one buffer.

Now the rows go to temporary files as they are read, and those are mapped as the genesis's columns. The kernel may drop their pages, and every later pass is in order.
Repeats are found by sorting 8 bytes a row, and the file is written in pieces. A second genesis that lives only as a stream was rejected: sealing, validating and the check for well-known keys would all exist twice.

| 4 million rows, three runs each, on an overloaded machine | Its own memory | With the mapped pages | Seconds |
| --- | --- | --- | --- |
| `27ebbd79` | 1,309 to 1,312 MiB | 1,334 MiB | 24, 25, 31 |
| Now | 92 to 96 MiB | 316 to 320 MiB | 15, 17, 26 |

By arithmetic, 200 million rows take 3.2 GB of memory and 11 GB of temporary disk. That was not run.

`init --update` still loads the genesis, as a node does. The first version named repeats only once all rows were otherwise sound, which a test of saved files caught.

## The shares

Only a genesis can set them, and it cannot know how many accounts deposits will open. So `init` takes `expected-accounts`, and gives exits the least share that queues one for every account in two hours.
Claims keep their ratio to exits, up to the rules' cap. Nothing changes up to 147 million accounts.

| 200 million exits, by arithmetic | Exits, claims | All are paid after | Full lanes hold |
| --- | --- | --- | --- |
| The old default | 40,960; 65,536 | 3.3 h | 7.9 GB |
| **Chosen** | 57,344; 91,750 | 2.5 h | 9.9 GB |
| The most that the rules allow | 126,976; 131,072 | 1.4 h | 14.1 GB |

The target is three hours on machines of 32 GB, so memory decided. No exit of that size was run.

## The machine

A node took its memory limit from its container alone, and on a bare machine had none. It now takes the lesser of the two.

The limits on callers allowed them 15 to 23 GiB, which is right for the 64 GiB that the manual gives against any input. With less, a node that holds accounts now cuts them in proportion, down to a quarter.
A gateway does not: its connections are honest gates, and it has nothing else to hold. Subtracting the accounts would be more exact. But deposits raise them while the node runs, and the quotas are fixed when it starts.
So **32 GB hold 200 million accounts under honest traffic, and not under every attack at once.** `init` prints what full lanes need, at 130 bytes an account beyond the first five million. That figure is an estimate from the parts.
