# N1484: a search of blocks stuck behind pruned entries

**Found by** an internal review of the promises, on real processes.

**How it showed.** With no follower and no archive, a gateway said `outcome_unknown` for good of some final payments whose blocks and receipts base nodes still kept.

**Cause.** To count positions, the search reads the queue entries that a block ran. Those of a block just above the pruned ones are gone, so it failed at that block each time.

**Fix.** It counts pruned entries by the headers, which are never pruned.

**Test.** `TestASearchOfBlocksFindsAPaymentBehindPrunedEntries`.
