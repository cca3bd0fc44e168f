# 663: How does a whole country exit?

**This still holds.**

With no operator, an exit waits some 850 blocks. For 200 million riders a study of scale found two things that would overwhelm a node of 32 GB, both by arithmetic.
Up to 49 million entries would wait at once, in 9 GB. And each rider's wallet looks up to 350 times, which is 6 million calls a second.

## Waiting entries

Once 2 million wait in a state, each further block's go to a scratch file with no name, and are read back when their turn comes. The rules see only a function that may keep a run and give it back,
so base nodes, followers and replicas all have it, and no format changed. A file is closed when the collector finds that no state or clone can recall it.

| `BenchmarkALongQueue`: 100 blocks of 57,344 exits, three runs, overloaded machine | Heap | To enqueue a block | To process one |
| --- | --- | --- | --- |
| All in memory | 964 MiB, and 9.6 more a block | 3, 4, 56 ms | 45 to 58 ms |
| Spilled | 358 MiB at any length | 11 to 16 ms | 47 to 54 ms |

With the threshold set to 0, so that every entry went through the files, six cluster tests of exits, reorgs and crashes passed, and so did an audited run that opened 70,000 accounts.

The study proposed reading them from the archive. But only a base node has one, and after a snapshot it lacks those blocks, so settlement would wait for a peer.

A failed write leaves the run in memory. A failed read ends the process, since a rule cannot return an error. **Not done:** a snapshot still lists every waiting entry,
a follower still indexes the waiting exits in memory, at 80 bytes each, and a replica's hold still copies the entries.

## The relay

It speaks two calls of the base API, so the Go client needed nothing new. It answers once an exit is synced, and holds one for each open account, so that nobody can fill its disk for nothing.

| Option | |
| --- | --- |
| Pass each call on to the base nodes | The lane holds two blocks' worth, so nearly everyone would hear `busy` and call again |
| Keep the exits in memory | 200 million take 33 GB, and a restart would lose what riders were told is safe |
| Follow the blocks to see what a reorg took | More state, and the base nodes know already: an exit that is sent again gets its first answer |
| **Go round the stored keys, a block's worth at a time, and post each again once it should be 40 deep** | An exit that a reorg drops waits for the next lap, which is two hours at worst |

To claim, it keeps one hash for each 1,024 burns, checks them against the header's root, and fetches a page again to build its proofs. That is 8 MB for a country, and nothing to store.
It posts no fallback, since the last call comes only 48 blocks later. It claims no withdrawal, since those are free to make and would go ahead of exits.

`TestEveryExitThatARelayHasTakenIsPaid` runs it on the real rules with power cuts, reorgs, lost calls, false burns and riders who also exit alone. `TestARelayFillsTheLanes` counts the blocks.

`BenchmarkARelaysOwnWork` has 1.1 million exits, and no signatures or network. In two runs it stored 43,000 and 60,000 a second, carried 136,000 and 163,000, and built 520,000 and 660,000 claims.
A country needs 29,000 of each. A round waits up to 20 s for exits that hear `busy`, so base nodes that ration repeated exits near their reserve would slow it tenfold.

**Not done:** the exit page cannot use a relay, and the issue's drill of 20 million riders was not run. So D13 stays open.
