# 055: Where does the sequencer get the queue's entries?

**This still holds.**

## The problem

The leader called `GetQueue` at each block, in one line with every stranger, and sealed and posted nothing until it had the answer. 33 small reads a second stopped all batches while
taps were still confirmed.

## The options

Only the last was built.

- **Keep polling, in a fair line.** A new leader must now process every eligible entry before its first tap, so a failover that straddles a block would wait for a round trip to the base chain.
- **Subscribe to whole blocks.** It needs no new call. But three replicas would download their own batches and everyone's claims, up to 100 MB a block, and handle reorgs that cannot touch an eligible entry.
- **A stream of the entries of fixed blocks.** They arrive 24 blocks before they are eligible, and every replica reads up to 64 Ki of them ahead. Pages may split a block, since one can hold 18 MB of entries.

The steward never waits for that stream except in a rebase. It takes what is at hand, and posts. A new leader needs at most one commit of its own group before its first tap, unless
a block holds more entries than one step.

## The censor

The censoring fault used to shorten what `GetQueue` returned. It now ends the subscription before the entry that it withholds. That alone would make it stop confirming after 64 blocks, like an honest
sequencer, which is no attack. Forging the headers that it hears would not get it past the wait of [054](054-confirming-after-an-outage.md). So it also wraps the objection to confirming, and overrules it.
One thing differs from before: it cannot withhold entries that were read ahead before it was switched on.
