# 070: An internal review found denial-of-service attacks on exits

An internal review attacked a real cluster on six separate 8-core machines: three base nodes, the operator's nodes, and two attackers. The genesis was a
production one with a million accounts, default shares, 2 s blocks and a deadline of 192. Base nodes had 85% of 24 GiB as their soft limit. A new rider began
an exit every 2 s; unattacked, it is queued within a block. Each attack ran for 30 to 50 s, and each figure is from one run. The machines were virtual, and
attacks from thousands of addresses ran on the base nodes' own.

## What broke

None of these needs an account or a key.

| Attack | Before | After the fix |
| --- | --- | --- |
| Two addresses open calls of HTTP/2 and reset them | The chain stopped for the whole attack: a block of 30.3 s | From 4,000 addresses: no block over 2.4 s, exits within 7.4 s |
| Two addresses stop reading, and make calls that are refused | 15 to 17 GiB a node in 30 s and rising, a block of 24.9 s. A sequencer took 10 GiB | From 4,000 addresses: under 0.5 GiB more, no slow block |
| One address sends the chain's old batches again, while blocks are full | Blocks of 7.7 s, exits waited 31 s | No slow block, 1.6 s |
| 8,000 addresses read one old block, in rotation | Exits waited 15 s, and `kestrel exit` 16 s for its first look | 1.7 s |
| 14,000 unfinished heads of HTTP/1.1, with 4,000 fields each | 12 GiB more, up to the soft limit | 0.7 GiB in all |

The first two and the last have one cause: every limit was in a handler, and net/http does much before a handler runs and after it ends. A write deadline
cannot end a stream whose socket is blocked, and some answers never reach a handler. So counting refused calls there would not have been enough. The door now follows
a stranger's frames: streams and unread uploads share a quota, and reading takes turns at half of the cores. The first version served what a closed connection
had left in its buffers at no charge, which made one block of 4.4 s when the attackers hung up.

An old batch was looked for among all of a block's transactions, and as a piece of one it took no turn. Rotation works because an address that has rested starts level
with a rider, so she waits for one turn of each. Calls as small as an exit's now have turns of their own.

## What held

| Attack | Result |
| --- | --- |
| Pings, pipelined calls of HTTP/1.1, TLS records of one byte | No slow block, even before the fixes, though they took 4 to 7 cores |
| Retries that each need a fence | No slow block |
| The operator posts 8 MiB batches of advances for 200 s, and never processes the queue | No slow block, 1.9 GiB. `kestrel exit` was queued in block 3, posted its fallback in 147, and was paid in 212 |
| Streams that net/http answers itself, from 4,000 addresses, after the fix | No slow block, up to 2.7 GiB more |
| Unread lists of accounts at a follower | From 1.2 to 6 GiB, where it stayed |
| Reset and refused calls at a gateway, after the fix | 0.5 GiB and 4 cores. No taps were measured |

## What is left

- Exits that supersede each other, with transfers and deposits also flooding, once made three blocks of 2.9 to 3.6 s and a wait of 16.7 s. All three nodes were
  writing snapshots. A second run had no slow block, and nothing had been changed for it, so the cause is not known.
- While 8,000 addresses read a block, their downloads were cut off. A later change to how large blocks are sent was not attacked again.
- By reading: rotation still works against the brief turns, with more addresses and keys that have 64 unclaimed burns, and a client that gives up after 3 s goes to
  the back of the line. So the Go client now doubles its patience with an exit's calls after every three silences, up to 96 s; that has a test, but was not attacked. The cost of a frame is an estimate, and TLS key updates are not charged for.
- Not tried: over 15,000 connections, tombstones and dust aimed at one key, churn of nonce gaps, a full disk, reorgs, the stricter P7, and any of the above with all lanes full
  at 4.66 million accounts.
