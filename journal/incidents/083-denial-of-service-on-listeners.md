# 083: A second review exhausted a base node's connections and buffers

A second review attacked what [the first](070-denial-of-service-on-exits.md) had left. Three real base nodes ran on one virtual machine of 8 cores, with a production
genesis of 2,000 accounts and blocks of 0.5 s. The leader had two cores and all the attackers, who called from 127.0.0.0/8. Every second a new rider connected to
that node alone and sent her exit; unattacked, it is queued in 0.5 s. Each figure is from one run of 16 to 40 s. The attacking program was not kept.

| Attack | Before | After: the longest wait of an exit |
| --- | --- | --- |
| 2 addresses send 16 TLS key updates for each byte | No exit of 18 got in, and the node lost the lead | 0.5 s |
| The same with empty records, alerts or ChangeCipherSpec | Exits waited 7 to 13 s, and it lost the lead | 0.5 s |
| 2 addresses send bodies of HTTP/1.1 in chunks of one byte | No exit of 10, and it lost the lead | 0.5 s |
| 200 addresses show 100 intermediate certificates | 12.9 s | 0.5 s |
| 4,000 send a ClientHello in records of one byte | 10.2 s | 0.3 s |
| 8,000 ask for P-521 | 8.8 s | 0.5 s |
| 24,000 connections at once from 60,000 addresses, each renewed within 9 s | 22 exits of 28 did not get in | 14.2 s |
| The same, held until they are displaced | 1 of 28 did not, and 25.7 s | **23.3 s**, with a median of 3.3 s |
| 6,000 leave a block unread | An 8 MB block did not come in 40 s, and TCP took 1.6 GB of the kernel's memory | The block in 2.5 s, as unattacked at 4 MB a second; 0.2 GB. With 14,000 addresses, 4.8 s |
| 400 stall the genesis | Neither it nor a checkpoint could be had | Both at once, with 14,000 addresses too |
| 8,000 leave the exit page unread | 28 loads of 29 were cut off | None of 18 |

## Records that deliver nothing

- **A charge for each record** would make the sequencer's uploads and a gate's taps wait for turns, and the gateway's sweep may never wait. Not built.
- **Comparing the bytes that go in with those that come out** misses empty records, and blames honest padding. Not built.
- **Giving TLS one record at a time.** Chosen. Types are encrypted, but if TLS asks for another record before it has delivered a byte, the last was of no use.
  Honest callers send hardly any, so more than eight, and one a minute, end the connection, and nobody waits. An upload of 8 MB took 17.5 ms before and 18.6 ms after,
  a download 84 and 82 ms; under the flood neither finished before, and they take 23 and 74 ms now.

TLS 1.2 was refused already. The chunks were found while reading for this: nothing charged for a body of HTTP/1.1.

## Connections

The handshake that got a turn was the one that had waited longest, and so the next to be displaced: under overload, nearly all were computed and few finished.
Now it goes to the back of that line. Beyond the node's room, getting in is still a matter of trying again, and **that does not meet P9's bound**, which is three blocks for so few accounts.
A rider far away has less time than these had. Sharing by network as well as by address would help against one /16 or /48, but not against a botnet, and was not built.

## Slow readers

The address that has most unread is cut off, so attackers held a little less than an honest piece. More room only raises the number of addresses that it takes.
A piece is now a quarter of what is left of its address's share, so a reader is never the largest. A download then holds so little that every connection can have one.
Fixed small pieces were not chosen, since each waits for a turn.

That very cost then showed in the lockout drill at full size. Its 10,000 riders' connections cut every piece from 256 KiB to 26, though they had nothing unread, and the drill's own reader
fell 147 blocks behind. So an address may now count on a 64th of the free room, if that is more than its share. With the room full, nothing has changed.
Several pieces in one turn were not built: the work on all but the first would have been charged to nobody.

## What held

With blocks of 1 s, for 200 s or more, and 2,000 hostile accounts: 7 million dust burns to one key, 6 million deposits to it, and 5 million payments and transfers
from 512 accounts at scattered nonces. No block took over 1.4 s, other riders' exits were queued within 1.5 s and their claims paid within 0.8 s, and `kestrel exit` took out that key's money
in one round. A claim was not measured under the attacks of the table.

**A full disk** (150 MB, under the dust; restarted while full, then given a little more, three times over) lost no block, whether one node filled or all three. But Pebble's failure to write its manifest
was a panic, and a start without room could remove the index. The node now says that the disk is full, and keeps it. With all three stopped, a majority with room is not always enough:
a restarted node may wait for the third to answer its restart poll.
