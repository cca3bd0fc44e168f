# 741: How does the standing reach 100,000 gates?

**This holds in part.** The pieces hold. No cache may serve them, since only gates may read the standing ([840](840-who-may-read-the-standing.md)).

At 200 million accounts the standing is 25 MB, which is 67 minutes at 50 kbit/s, and a broken link began it again. Each update was signed for each gate. An edition was worked out from every account under one lock, and stored whole.
Balances were read by a sweep of all of them, which took 25 minutes. An office took 65,536 connections, and 1,024 from one address.

## Pieces

| Option | Against |
| --- | --- |
| Pieces that are each signed, at their own editions | A new format, and a gate must bring each piece forward by itself |
| Any large answer kept for its asker | An office holds one for each edition that a gate may have |
| **The whole at a path of its own, by HTTP's ranges; and flips that stop at an edition on the way** | The whole may be half an hour old, so a gate asks again at once, and keeps its own height meanwhile |

The signed format is as it was, so earlier gates go on working. Flips are stored as they come, so they outlast a gate's power cut. A part of the whole is only in memory, and outlasts only the link.
In the test a link breaks in every third answer, and a standing of 12 pieces takes under 18.
As first built, a part of the way had the date of its edition. After an office's clock had been a day ahead, a gate that took one refused all that followed. It is now dated no later than those.

Updates from the last 16 editions are signed once for all gates. The office keeps the bits up as balances change, and stores an edition's flips, and the whole only when the oldest flips that it needs are dropped. Balances are stored in the same way.
A follower lists the accounts that are parties to the records of final blocks, so it keeps nothing new. None of this was timed at 200 million accounts.

**At the peak an update is not small.** If one tap in a hundred flips a bit, 100,000 a second make about 20 KB a round, which is 200 MB/s to all gates. That needs caches. The benchmark first flipped five times as many, by mistake.

## Connections

Gates called by HTTP/2, which pings every 5 s and passes each call between three goroutines. They now keep one connection of HTTP/1.1, and open a second only while two calls meet.
One run of each, side by side on a busy machine, cost the office 144 and 99 µs a tap. A dead connection now takes up to 20 s to be noticed.
An office has no limit for one address, since a carrier may put every bus behind one. When it is full it still takes from the address that has most, so a flood from many addresses can push such gates out.
