# 515: When does the new sequencer take over?

**This has been replaced.** The new sequencer serves from the first moment, and the old one only replays ([600](600-how-does-the-old-sequencer-go.md)).

A Raft log replays only under the machine that wrote it. And the earlier machine must not run past U, since it does not know the wider windows.

| Option | |
| --- | --- |
| When the program is replaced | The earlier machine would never lead. But the new one cannot refuse below U, and would need the old rebase, since batches still go stale there. And no member could go back |
| By a command, offline | It is a planned stop, and each replica must stop at the same entry |
| **When the upgrade is fixed** | No reorg can undo it, the bridge already takes late batches, and the clock is 24 blocks short of U |

Each member ends the old process and starts the new one on the same directory, four blocks after another, and the leader last. The new process replays old entries with the old machine.
Its first leader commits one entry, at which every replica converts. The result is a machine in a rejoin, so a rebase that was under way needs no code of its own.

Batches, unsealed confirmations, keys and a fence are carried over. Refusals in memory, drops, doubts and the allowances of burns are not. So a late copy of a tap that was refused as `unknown_payee` before the upgrade is judged afresh.
So is a decline that a rebase under way had yet to run again.

With 50 ms blocks on a busy machine, and one rider paying all the time, the longest tap of an upgrade took 1.9 s. With four million accounts and as many unfinal taps, the conversion and the first survey took 3.4 s on four cores (`BenchmarkUpgrade`, one run).
An election comes on top of that. A whole cluster of that size has not been upgraded under load.
The clusters that `8ffac259` and `27ebbd79` stored both go on to version 5, and each stored admit keeps its position.

The earlier sequencer still leads below U, so none of it can be deleted until new chains begin with version 5, and older ones must be upgraded first.

[600](600-how-does-the-old-sequencer-go.md) replaced this decision.
