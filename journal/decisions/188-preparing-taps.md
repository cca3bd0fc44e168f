# What must the one goroutine that executes do itself?

**This holds in part.** Packed taps hold, and now name deposited accounts by index too ([713](713-deposited-accounts-in-the-log.md)). The rest went with the old machine ([600](600-how-does-the-old-sequencer-go.md)).

## The problem

It decoded each tap, looked up its sender twice and its payee once, hashed four times, and then moved the money. That bounds the rate of the whole system, and how long a log takes to replay.
The log also had 172 bytes for a tap, of which 66 were keys that every replica has.

## What was chosen

- **The leader packs taps,** and names accounts of the genesis by index. A tap is 92 bytes, and 30 more for each account that was opened later.
  Those keep their keys, since a rewind to a checkpoint can come between proposing an entry and applying it.
- **Raft shows the machine each command early:** as it goes to the disk, or 32 entries ahead in a replay. Another goroutine decodes it and works out its *facts*: the ID, the passage's fingerprint, the pad of the attempt, and the indexes.
- **A fact is used only if its input is the one at hand.** So a change of key or a rebase in between costs time and changes nothing. A twin that is given no facts checks that.
  The rules gained only a way to be told an index.
- **The leader checks its next batches while it posts the last.**

A prototype also encoded and indexed on other cores. It was fast only until the first duplicate, which has to wait for the index, so it was left out.

## Figures

`go test ./internal/sequencer/ordering -run xxx -bench Stages -benchtime 10000x -count 3`, with 4 million accounts and orders, on a machine with a load of over 100. Only the ratios mean much.

| ns for a tap | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| packing, on the leader alone | 329 | 344 | 343 |
| preparing, on any core | 746 | 760 | 768 |
| executing | 1,576 | 1,619 | 1,632 |

So two fifths of the work have left the one goroutine. In the prototype it was two thirds, with plain nonces: here most taps are an account's first order, which writes a gap.
Checking while posting was not measured by itself.
