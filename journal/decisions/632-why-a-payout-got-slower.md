# 632: Why did a payout get slower, and why is the wallet not a third smaller?

**This is a record of its time.** Its figures are not those of today's code.

**Speed.** With [one outbox for all purchases](531-where-does-a-wallet-keep-its-purchases.md), 50,000 rows took 5 s where they had taken 2 to 3. Each row is now stored twice, before it is sent and with its answer, all on one goroutine.
A profile of `BenchmarkOwnWork` gave these seconds of processor time for one run, on a machine at a load of over 300.

| | Before | After | |
| --- | --- | --- | --- |
| Reading a record back | 0.67 | 0.08 | The command had written it a moment before. A record now knows a hash of its stored bytes, and is decoded only if those have changed |
| Committing | 0.51 | 0.25 | bbolt copies all that a change has written each time that its mapping doubles. It now maps 256 MiB at once |
| Encoding and putting | 0.48 | 0.50 | JSON, with an address in each. A binary form would save about 0.3 s, for a second codec |
| The whole, in wall time | 3.8 | 2.4 | One run of two rounds each. Signing, 0.9 s, uses every core |

The whole command was then timed against a local cluster, in turn with `27ebbd79`, on the same busy machine: 3.61, 3.65 and 3.58 s, against 2.08, 2.01 and 2.03 s, and 3.1 s of processor time against 1.7.
So it is still three quarters slower. Its two stores of each row do not overlap its sending, which is the next thing to try.

**Size.** Without tests, `wallet`, `payout` and `fate` had 10,555 lines at `27ebbd79`, and have 8,613, which is 18% fewer. Of the 800 that went last, 765 were `fate`.
Dropping version 4 took out about as much as an order's layer and a cut-off operator put in. What is left was read for duplicates, and one was found, in `MarkReturned`.
Some 3,200 lines never had the guessing that [decision 530](530-a-purchase-is-its-order.md) removed: the exit, sweep, claims, keys, statements and the feed. `status ID` still weighs each party's report, since an ID names no order to ask about.
