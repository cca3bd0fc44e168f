# The journal

One entry for each key decision, written when it was made: the problem, the options with their
numbers, and what went wrong. Entries describe the code as it was then.

| | |
| --- | --- |
| [001](001-what-production-rollups-do.md) | What production rollups do, and what we took |
| [002](002-re-execution-against-fraud-proofs.md) | Re-execution, against fraud proofs and validity proofs |
| [003](003-the-deadline.md) | The deadline: eligible, overdue, last call |
| [004](004-nonces.md) | Nonces: a window counted in gaps |
| [005](005-raft-library-and-storage.md) | Replication: etcd's Raft over a log of our own |
| [006](006-restart-rule.md) | The restart rule: trust no disk until every peer has spoken |
| [007](007-clones-instead-of-undo.md) | Clones instead of undo |
| [008](008-sequencer.md) | The sequencer: replicate first, and treat fallbacks as absent |
| [009](009-the-ledger-replicates-its-pool.md) | The ledger replicates its pool, not its blocks |
| [010](010-the-follower-keeps-its-orphans.md) | The follower keeps its orphans |
| [011](011-exit.md) | Exit: keep no state, and ask the chain what is missing |
| [012](012-a-bench-that-believes-nobody.md) | A bench that believes nobody, cheaply |
| [013](013-exhaustive-search.md) | Searching every interleaving, on the real code |
| [014](014-restart-rule-model.md) | The restart rule, searched exhaustively, and the wait that never ended |
| [015](015-simulation.md) | The whole system on one thread |
| [016](016-the-tap-path.md) | The tap's path: from a p99 of seconds to one of milliseconds |
| [017](017-what-the-drills-held-up.md) | Three things that the drills held up |
| [018](018-thinking-like-a-thief.md) | A thief gets no money, but could shut others out for nothing |
| [019](019-who-may-say-what.md) | Who may say what, and what a stranger can cost |
| [020](020-recovery.md) | Recovery is mostly about time |
| [021](021-one-address-and-sums.md) | A page talks to one address, and the explorer gets sums |
| [022](022-topology-and-settings.md) | One file for a deployment, and one declaration for a setting |
| [023](023-an-exit-from-a-phone.md) | An exit from a phone: take the follower's proofs, and notice the missing one |
| [024](024-the-history-index.md) | The history index: sorted runs for IDs, and links for accounts |
| [025](025-a-follower-at-ten-times-the-peak.md) | A follower at ten times the peak still checks every signature |
| [026](026-a-stand-in.md) | A new follower answers through a stand-in |
| [027](027-a-bounded-queue-is-not-enough.md) | A bounded queue is not enough |
| [028](028-a-base-node-at-ten-times-the-peak.md) | A base node at ten times the peak |
| [029](029-forty-million-accounts.md) | Forty million accounts in memory |
| [030](030-one-sequencer-at-ten-times-the-peak.md) | One sequencer at ten times the peak |
| [031](031-one-sweep-for-nine-thousand-gates.md) | One sweep for nine thousand gates |
| [032](032-waiting-for-a-core-and-a-disk.md) | The tail was waiting for a core, and for a disk |
| [033](033-a-line-ends-with-a-reset.md) | A line ends with a reset |
| [034](034-the-taps-that-waited-on.md) | The taps that waited on, after the fault was over |
| [035](035-the-last-four-cores.md) | The last four cores |
| [036](036-nine-thousand-gates-finish-it-off.md) | Nine thousand gates finish off a slow gateway |
| [037](037-a-backlog-must-be-cheaper.md) | A backlog must be cheaper than the rush hour |
| [038](038-three-slow-recoveries.md) | Three slow recoveries, from the audit's logs |
| [039](039-the-first-write-to-a-page.md) | The first write to a page |
| [040](040-a-forced-payment-can-be-dropped-too.md) | A forced payment can be dropped too |
| [041](041-a-crowd-at-the-door.md) | A crowd at the door |
| [042](042-what-the-backlog-is-for.md) | What the backlog is for |
| [043](043-a-deaf-leader-falls-silent.md) | A deaf leader falls silent |
| [044](044-when-a-drop-is-certain.md) | When a drop is certain |
| [045](045-another-days-machines.md) | Another day's machines |
| [046](046-timing-the-race-detector.md) | Timing the race detector |
| [047](047-an-exit-without-a-nonce.md) | What guards an exit, if not a nonce? |
| [048](048-who-gets-a-place-in-a-block.md) | Who gets a place in a block? |
| [049](049-waiting-entries-capped-or-on-disk.md) | Should waiting entries be capped, or kept on disk? |
| [050](050-what-the-rules-forget.md) | What can the rules forget? |
| [053](053-one-rebase-command-or-many.md) | One command for a rebase, or many? |
| [054](054-when-is-a-tap-safe-after-an-outage.md) | When is a tap safe after an outage? |
| [055](055-where-does-the-sequencer-get-its-entries.md) | Where does the sequencer get its entries? |
| [056](056-who-goes-next-at-a-base-node.md) | Who goes next at a base node? |
| [057](057-how-much-room-for-batches.md) | How much room should a block give to batches? |
| [058](058-how-does-a-reorg-pay-for-its-growth.md) | How does a reorg pay for its growth? |
| [059](059-pebble-or-sorted-runs-for-a-base-nodes-index.md) | Pebble or sorted runs for a base node's index? |
| [060](060-how-does-a-node-know-that-a-request-is-new.md) | How does a node know that a request is new? |
| [061](061-how-much-memory-does-a-base-node-need.md) | How much memory does a base node need? |
| [062](062-how-to-keep-the-burn-log-on-disk.md) | How to keep the burn log on disk |
| [063](063-what-grows-in-a-follower.md) | What grows in a follower |
| [064](064-what-may-an-exit-page-remember.md) | What may an exit page remember, and whom may it ask? |
| [065](065-how-does-bench-send-an-exit.md) | How does bench send an exit? |
| [066](066-how-does-an-attack-show-that-it-bit.md) | How does an attack show that it bit? |
| [067](067-a-cgroup-or-a-watchdog.md) | A cgroup or a watchdog? |
| [068](068-how-is-a-bound-on-waiting-searched.md) | How do you search for a broken bound on waiting? |
| [069](069-what-does-the-simulation-count-as-waiting.md) | What does the simulation count as waiting, or as knowing? |
| [070](070-an-attack-on-the-way-out.md) | What did the lockout drill miss? |
| [071](071-how-large-may-an-answer-be.md) | How large may one answer be? |
| [072](072-room-for-the-sequencer.md) | How does a batch get into a crowded base node? |
