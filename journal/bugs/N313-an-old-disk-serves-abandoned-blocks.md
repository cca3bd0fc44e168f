# N313: a base disk of a lost history served its abandoned blocks until it halted

## How it showed

An internal review of [N311](N311-a-lost-history-outranked-the-group.md) vouched for a survivor that lacked 120 blocks, let the group cut its log, and then started a lost machine on its own disk, which the runbook says not to do.
It gave the group's tip and its own old blocks, and `kestrel status` through it said `final` of a transfer that the chain lacks. It halted after 3 to 5 s, with 12,000 to 20,000 empty blocks to fetch. On a busy chain that would take far longer.

Once that was fixed, another internal review froze a node in place of killing it. It woke after the vouch, and gave an abandoned final header, for as long as it could not hear from the group.

## Cause

A snapshot was compared only with the archive's block at its own height, which this archive lacked. The blocks below the gap were served though nothing linked them to the tip, and the backfill reaches them last.
So were the index, the receipts and the burn log that had been made from them. A node also served its fixed blocks with no read index, as if no group could lose one.
After a vouch it can, and to the node nothing then differs from being cut off from a sound group.

## Fix

- **Seams.** When a snapshot skips blocks, the node notes on its disk the height at which its own end. It answers `unavailable` for any block, queue entry or receipt up to there, and uses neither its index nor gives a peer its receipts.
  The seam goes when the backfill, which follows hashes down from the fixed block, finds this node's block there. If it finds another, the node halts, as it did. No peer's word is taken.
  Nodes cannot wait for each other for ever while each block is on some disk: whoever has the block above the group's highest seam has no seam above that, and serves it.
- **Burns.** After a snapshot the burn log is believed only once it has led to that snapshot's root, as after a start.
- **Every read takes a read index,** however old its blocks. `GetBlock`, `StreamBlock`, `GetQueue`, `GetBurnLog` and a peer's `GetRecords` were those that did not. A stream takes one when it begins, and not one for each block.
  What is fixed and agreed is still served while members differ about a newer block.
- **Peers** that copy blocks or burns check them against their own group's hashes, and say so in a header. A node that has joined answers them with no read index, so a backfill goes on with no majority as far as it did before.
  That is not all the way. A block that does not come whole in a preview, as a large one or a lone one, is fetched by a client that asks once for the chain's identity, and `GetChain` needs a majority.
  So a node that has fetched no such block since its start waits for one. An internal review saw that by reading, and a trial showed it both before and after this fix.
  Receipts cannot be checked so. With no majority, a node makes them again from its archive.
- **A read index** is over only once an entry of the leader's term has been applied. Before, a longer lost log satisfied it between the leader's first heartbeat and its first append, which [N258](N258-a-woken-base-node-served-the-abandoned-chain.md) had left. Sequencer replicas share this.
- A snapshot whose fixed block is below the node's own halts it. Its index would have held blocks that the group had yet to fix.

Exits and claims are still taken by a node with a seam, since they need no old block. It could not list a rider's burns before either, while its index was behind.

## Cost

A node that comes back from far behind serves nothing older than its absence until it has fetched what it missed, where it used to. If some of that is on no disk at all, it never does.
A node that cannot reach a majority gives clients no block, queue entry or burn. It gave them no tip, proof or checkpoint before either, and no subscription, so no exit, claim, replay or follower could begin with it.
But a sequencer replica that was already running did read two kinds of fixed header from it, and waits for them before it confirms. One was [N410](N410-a-new-leader-could-not-see-the-fence-in-a-base-outage.md), which is fixed.
So is the other, [N411](N411-a-replica-cannot-check-its-queue-in-a-base-outage.md): a replica that started just before the outage could confirm nothing until it was over.

Each such read costs a round among the members, which calls share. Replaying 1,000 empty blocks from three nodes on one overloaded machine, five times each way in turn, took 243 to 306 ms before and 261 to 481 ms after from the leader
(medians 290 and 299), and 273 to 392 ms before and 298 to 429 ms after from another member (339 and 382). It was not measured over a real network, or at peak, when a read index also waits for the block that is being made.
Followers catch up by a subscription, which has not changed.

No read index helps if a majority of the old group is still running beside a regrouped one. The runbook says to end those machines for good.

## Tests

`TestABaseDiskOfALostHistoryServesNoAbandonedBlock`, in `test`, is the review's. It gave `kestrel mine` 100 s for its gap of 12,000 blocks, which a busy machine missed under `-race`, before the case had begun.
The same gap is now made eight blocks at a time, and the log is cut less often. In `internal/base`, `seams_test.go` has the other reads, exits and claims, a restart, and two seams at once.
`TestAMemberOfALostHistoryFinishesNoRead` is in `internal/raft/core`. `TestAFrozenBaseNodeOfALostHistoryServesNoAbandonedBlock`, in `test`, is the second review's.
`TestANodeWithNoMajorityGivesItsPastOnlyToThoseWhoCheckIt` has each read, by a client and by a peer.

Two tests required a node that was cut off to give a client its fixed blocks, which is the bug itself. `TestANodeThatIsCutOffGivesNoStaleAnswer` now requires that it refuses a client and answers a peer.
`TestANodeServesNothingOldUntilItHasJoined` now requires the answers of a node that has joined and is not cut off.
That left it passing without the rule that a node must have joined, so it now reads as a peer too, and fails without it.
