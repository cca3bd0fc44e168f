# 056: How does a base node schedule its clients' requests?

**This still holds.**

## The problem

All heavy reads waited in one line of eight, and a `GetQueue` loaded and decoded whole blocks for a few entries. So 33 small reads a second stopped every
batch and exit. Signature checks had one line too. Uploads, waiters, subscriptions, connections and unread answers each had a total, which a few
addresses could fill, and open calls had none. Anything with a good signature, or with none, was replicated before the pool looked at it.

## Time

- **One line** is what failed. With all addresses counted as one, `TestACallDoesNotWaitInAFloodsLine` has a rider served after the flood.
- **A rate for each address.** There was one already. It must be low enough for hundreds of attackers and high enough for a million exits from one address.
- **Round-robin by call.** Not built. A piece of work takes from 50 µs to 100 ms, so whoever picks the dearest gets nearly all the time.
- **Start-time fair queueing on measured time** (`internal/node/fair`). Chosen. One address alone gets every slot, a forger pays for its own spoiled groups,
  and a rare caller starts level with the least-served flood. Nobody has to estimate what a new kind of read costs.

Measuring has a price: a turn that waits for the tip's lock would be charged for a whole block's making. So a turn counts for 20 ms at most, and lookups of a few
things take none. A turn must never wait for a caller, so answers go out in pieces of 1 MiB that give up their turn after 2 ms.

The first version moved its virtual clock by the time used over all remembered addresses. Against ever new addresses, a steady caller then had 79 turns
beside 20,000. It now divides by the busy ones, and the same test asks for 1,000.

## Room

A fixed share for each address, as subscriptions had, only says how many addresses it takes: eight. Now one address may use everything, and a full quota evicts from the address
that holds most. If all hold equally little, a newcomer with nothing replaces a hold that has had its time. That keeps nobody out for ever, but with more addresses than room,
long-lived things keep being cut off. So the room for subscriptions to blocks went from 256 to 16,384: their memory is bounded by the unread answers anyway.

Two holes showed only while adding up the memory. With a closed HTTP/2 window, a call whose handler has returned still waits to send its answer, and no count saw it.
And reflection and the health check took requests of any size.

## The queue's entries

An index into a block's body would save disk, but transfers and claims lie between the entries, so reading them could still cost the whole block. The archive keeps a second copy
instead, at 163 bytes an entry. Blocks with entries are found by exponential search on the queue's length in their headers.

## The log

A node screens against its own state after a barrier, and proposes only what its pool would take. That alone is not a bound: an exit signed one block later
replaces the last, and one cent signs any number of deposits that a block will refuse. So proposals are rationed too, to what blocks could hold, and
at most 16 MiB of a node's are in the log ahead of a `Mine`. Before, four calls of 16 MiB at each of three nodes could pass the group's backlog of 128 MiB.

Answering locally nearly broke P8. A retry used to shut out its earlier tries by passing through the log, and a local refusal would not. So a retry that may be refused
first writes its number, and is then screened again (`TestARetryThatIsRefusedShutsOutTheTriesBeforeIt`).

## Checkpoints

The oldest of four copies was recalled after five minutes, however well its reader was doing, and so again at each attempt. Spooling to a file would pin no memory, but
lets a stranger write the whole state to the log's disk at will. There are now two copies, newcomers join the newer, and the older is recalled only from readers below 128 KiB a second.

## Did the honest crowd get slower?

`kestrel drill exodus-calm --scale 0.5 --block-time 1s` sends from one address at the full rate. One run each, on a machine with a load of 60 to 70: all exits were queued in 14 blocks before
and 15 after, and all claims paid in 13 both times. The longest interval was 1.4 s before and 1.5 s after.
