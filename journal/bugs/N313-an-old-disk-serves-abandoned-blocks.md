# N313: a base disk of a lost history served its abandoned blocks until it halted

## How it showed

An internal review of [N311](N311-a-lost-history-outranked-the-group.md) vouched for a survivor that lacked 120 blocks, let the group cut its log, and then started a lost machine on its own disk, which the runbook says not to do.
It gave the group's tip and its own old blocks, and `kestrel status` through it said `final` of a transfer that the chain lacks. It halted after 3 to 5 s, with 12,000 to 20,000 empty blocks to fetch. On a busy chain that would take far longer.

## Cause

A snapshot was compared only with the archive's block at its own height, which this archive lacked. The blocks below the gap were served though nothing linked them to the tip, and the backfill reaches them last.
So were the index, the receipts and the burn log that had been made from them. A node also served its fixed blocks before it had joined.

## Fix

- **Seams.** When a snapshot skips blocks, the node notes on its disk the height at which its own end. It answers `unavailable` for any block, queue entry or receipt up to there, and uses neither its index nor gives a peer its receipts.
  The seam goes when the backfill, which follows hashes down from the fixed block, finds this node's block there. If it finds another, the node halts, as it did. No peer's word is taken.
  Nodes cannot wait for each other for ever while each block is on some disk: whoever has the block above the group's highest seam has no seam above that, and serves it.
- **Burns.** After a snapshot the burn log is believed only once it has led to that snapshot's root, as after a start.
- **Before joining.** Until its first read index, a node answers no read of old blocks, burns or receipts without one.
- **A read index** is over only once an entry of the leader's term has been applied. Before, a longer lost log satisfied it between the leader's first heartbeat and its first append, which [N258](N258-a-woken-base-node-served-the-abandoned-chain.md) had left. Sequencer replicas share this.
- A snapshot whose fixed block is below the node's own halts it. Its index would have held blocks that the group had yet to fix.

Exits and claims are still taken by a node with a seam, since they need no old block. It could not list a rider's burns before either, while its index was behind.

## Cost

A node that comes back from far behind serves nothing older than its absence until it has fetched what it missed, where it used to. If some of that is on no disk at all, it never does.
A node that is started with no majority serves no old block until there is one, or it is vouched for.

What is left: a node that has joined, and is then excused while it still runs, answers for its fixed blocks with no read index until it hears from the new leader. The runbook says to stop such a machine.
An internal review showed that with a frozen one, and it is open. To that node nothing differs from being cut off from a sound group. The only fix is a read index for every old block,
and then no node would give a final block while its group has no majority. That was not tried.

## Tests

`TestABaseDiskOfALostHistoryServesNoAbandonedBlock`, in `test`, is the review's. It gave `kestrel mine` 100 s for its gap of 12,000 blocks, which a busy machine missed under `-race`, before the case had begun.
The same gap is now made eight blocks at a time, and the log is cut less often. In `internal/base`, `seams_test.go` has the other reads, exits and claims, a restart, and two seams at once.
`TestAMemberOfALostHistoryFinishesNoRead` is in `internal/raft/core`. `TestAFrozenBaseNodeOfALostHistoryServesNoAbandonedBlock`, in `test`, is expected to fail.
