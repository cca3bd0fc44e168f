# A1: A base node that restarted from a snapshot made other blocks than its peers

## How it showed

The review of c93af6f found it.

A reorg dropped the deposit that had opened an account, while that account's forced requests were waiting, and the deposit was mined again.
Later the forced lane was full. A node that had restarted in between then served other final blocks and burn roots than its peers, and said that it was ready.
If all three had restarted, each halted with `two different blocks are both fixed`. No disk was bad, and nobody had to be hostile.

## Cause

Each line of the mempool caches its owner's account and turn. A reorg that unopened the account marked the line as nobody's, and only another reorg ever looked
again. A snapshot does not hold the cache, so a node that read one found the real account and its turn, and served the line in another order.

## Fix

After every block, a line that is nobody's looks for its account again. The cache is now a function of the tip alone, which is the invariant stated on `line`.
The mempool's other derived fields are either counts of its items, or only spare it some work.

## Cost

The same commands can now make other blocks, so their version is 2, and a base node's data directory has format 3. A node refuses an older directory when it starts,
before it reads the log or a snapshot, and changes nothing in it. It halts at a command of version 1 from a peer, so old and new nodes cannot share a group.
There is no migration: an old log has no one meaning, since what it did depended on when each node had restarted. A chain that was begun with an older release has to stay on it.

A block costs one more lookup for each line that is nobody's.

## Tests

`TestASnapshotKeepsThePlaceOfAnAccountThatAReorgUnopened` and `TestASnapshotBehavesAsTheOriginalWhenDepositsOpenAccounts` in `internal/rules/chain`.
`TestARestartedNodeMakesTheSameBlockAsItsPeers`, `TestARestartedNodeMakesTheSameBlocksAsItsPeers` and `TestTheChainComesBackFromAPowerCut` in `internal/base`.

The simulation never saw this, so both replicated machines now have a `TestRandomHistories`, in `internal/base` and in `internal/sequencer/ordering`. Each gives one random history to a machine that never stops and to a twin
that is restored from snapshots, and compares all their answers and their snapshots. The base chain's also has full lanes, reorgs and a model of its own. With the fix taken out it fails on 7 seeds of the first 20, two of which CI runs.
