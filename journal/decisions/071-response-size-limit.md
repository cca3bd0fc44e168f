# 071: How large may one response be?

**This still holds.**

## The problem

In the lockout drill at full size, 48 addresses left large answers unread and kept a base node's 1 GiB of room for them full. The node then hangs up on the address that holds most.
An answer counted whole until its last byte, so that was any honest reader of a block over about 22 MB, however fast. The drill's observer was stuck on one block of 27 MB for
three minutes. Followers, `replay` and the sequencer's adoption of batches could be starved in the same way, for as long as the attacker liked.

## Options

Only the last was built. The others were argued.

- **Evict by age, or by bytes times age.** The attacker sets the rate of eviction, and a large block is always old before it is through. Small answers, such as an exit's, would lose their protection.
- **Count an answer down as it is read.** The count would be untrue, since the memory is held to the end, and the reader would still hold most at the start.
- **One call for each piece.** It costs a round trip a piece: 5 MB a second at 50 ms.
- **A stream of pieces that can resume.** `GetBlock` gives the first 256 KiB, `StreamBlock` the rest, and `Subscribe` sends pieces in line. Between pieces a node keeps only a hash and an offset.
  If the block at that height has changed, it starts again at 0, so a reorg needs no error and no message of its own.

A piece has to cost what it returns. A block in memory is encoded by range, from the offset of every 64th transaction, which replaced the two whole encodings that were kept for subscribers.
The archive had one checksum for a body and one for its entries. It now has one for each 16 KiB (format 3). Summing along the stream would have kept the format, but it finds damage only after
sending it and cannot resume, and a caller cannot check entries by itself. A page's checksum is seeded by its header and number, or a file that lost its tail and grew again would give
an old slot another block's sound pages.

`GetQueue` is cut at 1,600 entries, and the cut names its block's hash, so that pages of two forks are never joined. `SubscribeQueue` no longer holds the rest of a block. Pages of burns shrank to the same size.

## Numbers

Milliseconds to download and decode one block over loopback, with `GOMAXPROCS=4` on a busy shared machine. Each is the median of 15, in three alternating runs. The batches were all advances, so
decoding is most of it.

| | Before | After |
| --- | --- | --- |
| 5 MiB, recent, `Subscribe` | 57, 54, 50 | 53, 51, 50 |
| 55 MiB, recent, `Subscribe` | 564, 592, 437 | 561, 489, 413 |
| 5 MiB, archived, `Block` | 58, 54, 47 | 56, 57, 51 |
| 55 MiB, archived, `Block` | 595, 592, 498 | 611, 498, 468 |

With batches of payments, which decode faster, the same four rows were 19 to 30, 223 to 237, 23 to 28 and 271 to 274 before (two runs), and 18 to 19, 186 to 215, 23 to 27 and 228 to 301 after (four runs).
`kestrel drill exodus-calm --scale 0.07 --block-time 500ms` on four cores, once each, took 11 blocks to queue, 11 to pay and 0.9 s to rebuild the followers, both before and after. It was not run at full size.

`TestThoseWhoNeverReadKeepNobodyFromALargeBlock` has 48 addresses overfill 36 MiB of room. Before, the honest reader did not get a block of 8 MiB in a minute.
That minute was itself a test of speed, and once ran out under the race detector. The test now demands that the reader is never hung up on.

## A wrong guess, and what is left

The test's first form had 6 MiB of room, and failed with pieces too: a 48th of that is less than a piece. I had expected resuming to get a reader through anyway, but at 240 hostile calls a second it did not finish in a minute.
So the attack is made dearer, not impossible. A waiting piece counts 512 KiB, as a message and encoded. By arithmetic it now takes about 2,000 addresses, whatever the block's size, where a full block took 7.
It takes about a ninth of that against `replay`, which fetches that many blocks at once. That is why a piece is 256 KiB and not 1 MiB.

The answer to `Submit` is still one message, of about 80 bytes for each transaction that its caller chose to send, and more for a refusal.
