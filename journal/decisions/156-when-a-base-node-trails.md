# 156: How does a base node know that it trails?

**This still holds.**

## The problem

A node whose link carried 70% of the log kept announcing ever older blocks, and every replica and follower trailed with it ([K1](../bugs/K1-one-slow-base-node-held-everybody-back.md)).

## Options

Both were built, and both pass `TestOneSlowBaseNodeHoldsUpNobodyElse`, which allows the others 52 blocks of 100 ms. With neither they fell 116 to 158 behind.

1. **A read index in the background** (ab095372). While it takes over 2 s, the node ends its subscriptions. By reading, it fails just as well when all nodes are slow, and would then leave the sequencer with no blocks at all.
2. **Compare with the peers** (94a49088, chosen). Every Raft message already says how far its sender has applied. A member trails if it has yet to apply what a peer had applied six election timeouts ago, which is 3 s.
   The furthest node never trails, so there is always somewhere to go. It needs no goroutine or message, and it replaces the rule for a member that stands still.

Starting each client at another node was not built. It would spread the harm, and not end it.

## Cost

Subscribers may be 3 s late before they move. A sequencer replica that is 1 s behind its leader now says that it is not ready, even while it moves.

## A flaw that a failing test showed

At first the node believed every message. But appends wait on the narrow link, and say how far their sender had got seconds ago. One that came just after a heartbeat made the node ready for 50 ms.
It now goes only by the messages that do not queue behind entries.
