# N1690: a short stop of one base node left a fare unsettled for good

## How it showed

An internal review of the operator's tools found it on real processes. One base node kept every block, and was stopped for 20 s just as a gate handed in an old journal. A rider who had been charged and kept out was never refunded.

## Cause

The client counted answers of `pruned`, and not nodes, so it said `pruned` though one had never answered. The office passed over blocks and receipts that nobody showed, and then stored that it had searched in vain.

## Fix

The client asks each node, and the code is `pruned` only if all say so. Otherwise it is `unavailable`, and so `payout` no longer goes by its own record while a node that may know is away.

That error still wraps `pruned`, and the client does not wait for the node. It may be gone for good, and a sequencer's rebase, a search of the blocks that are kept and a feed of events must go on without it. None of those takes the answer for a "no".

The office stores that it has searched only if it has read every block whole. Otherwise it searches again at the fare's turns 1, 2, 4, 8 and so on. A search skips the blocks between its fares.

## Cost

A fare whose blocks are gone for good is sought 15 times in a year, and anew after each restart, for up to a day of blocks each time. After an outage it can wait for as long again.
While a base node is down, `payout` cannot finish a row whose receipt the others have pruned, unless a follower shows it. A fare that an unreleased program had stored as sought stays so.

## Tests

`TestTheCodeIsPrunedOnlyIfEveryNodeSaysSo`, `TestAFareIsSoughtAgainEverMoreSeldomWhileItsBlocksHaveHoles` and `TestAFareThatIsInNoBlockIsSoughtOnce`.
