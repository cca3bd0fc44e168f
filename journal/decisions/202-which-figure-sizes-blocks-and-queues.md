# 202: Which figure sizes blocks and queues?

**This still holds.**

## The problem

Several constants each assumed 30,000 payments a second, in their own units. A profile at higher rates listed them.
The worst was the producer's throttle: once two blocks were unverified, blocks shrank to 55,000 payments a second.
Under a load of 100,000 that turns a hiccup into a growing backlog. The backlog's limit lasted 64 s at that rate, and no flag could make a block larger.

## Options

None of these is a question of speed, so none was timed.

| | |
| --- | --- |
| A field in the genesis | It changes the parameters' bytes, and so every chain's identity and every verifier |
| A setting on each node | Nodes could disagree, and some of the sizes are replicated state |
| Raise each constant | The next rate needs the same search again |
| **Read the peak from the room for batches in a block** | Every genesis has that already, and it is the one limit that cannot change |

## The decision

A block holds four times the peak: twice for a burst, and as much again to catch up. The usual 64 MiB each 2 s is thus a peak of 100,000,
and the largest legal block one of 400,000. `init --peak` sets the room, and `peak.Of` reads it back. Blocks shorter than 2 s count as 2 s,
or a test's chain with blocks of 20 ms would size its tables for ten million a second.

| | Before | Now | At 100,000 |
| --- | --- | --- | --- |
| Backlog | 512 MiB | three minutes, and no less than before | 1.5 GB |
| Unanswered taps | 65,536 | 600 ms, and no less than before | 65,536 |
| A block, while verifying is behind | 9.2 MB | twice the peak | 33.6 MB |
| A block, while settling is behind | 9.2 MB | half the peak | 8.4 MB |

Entry 192 has the throttle. Twice the peak in the last row too would let a hostile operator post 3.6 times as many burns as entry 057 allows.

Workers follow the machine, and not the peak. A gateway took a quarter of its cores, which stopped one of eight cores at about 50,000 taps a second. It now takes all but one.

**Later:** this counted 84 bytes a fare, and one with an order takes 93. The backlog is now 1.7 GB. A block's room is in the genesis and stays, so it holds 3.6 times the peak.
The rules now allow a block 512 MiB of batches, which is a peak of 800,000, since only a new rule can raise it. No cluster has been run at such a rate.
