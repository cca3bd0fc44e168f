# 001: What should we take from production rollups?

**This still holds.**

## The problem

Three things decide whether a rider's money depends on the operator: what happens
to a request that the operator ignores, who may post when the operator does not,
and when a deposit is safe to credit. Others have run all three with real money,
so we began from their contracts, specifications and post-mortems. The figures
below are defaults in their repositories, not readings of live chains, and none
is a measurement of ours.

## Forced transactions

| | deadline | when it passes | source |
| --- | --- | --- | --- |
| Arbitrum | about a day | anyone may move the queue's cursor; the sequencer stays | OffchainLabs/nitro-contracts, `SequencerInbox.sol` |
| OP Stack | 12 hours | nobody posts: each node derives blocks of deposits only | ethereum-optimism/specs, `derivation.md` |
| Taiko | 576 seconds | a proposal must take what is due, 10 at most | taikoxyz/taiko-mono, `Inbox.sol` |
| Scroll | configurable | anyone may commit; the sequencer is out until the owner says otherwise | scroll-tech/scroll-contracts, `ScrollChain.sol` |
| Linea | a height of the rollup | finalization fails | Consensys/linea-monorepo, `LineaRollupBase.sol` |
| zkSync Lite, StarkEx | 14 and 7 days | the rollup freezes, and users leave by proof | matter-labs/zksync; starkware-libs/starkex-contracts |

**Taken.** One queue under a rolling hash that each batch must name, as in Scroll
and Linea. A request to withdraw *everything*, as in zkSync Lite and StarkEx: with
a fixed amount, an operator holding one unposted fare could make the exit bounce.

**Refused.** A deadline on the rollup's own clock, which is the operator's to
stop. A deadline that restarts whenever an entry is processed, which let a Taiko
proposer stretch the queue (taiko-mono#20855); ours is fixed on entry. A cap on
entries per batch: at 10 a time, an outage's 200,000 requests would need 20,000
batches. Entries that point to data stored elsewhere, since one that cannot be
read blocks all behind it; ours carry their payload and always end in a receipt.

Those that bound spam with a fee assume that the user has base money. A rider may
have none, so we bound it per account and per block instead.

## Fallback posting

**Taken.** Arbitrum's shape: the fallback carries no data and only moves the
queue, and the sequencer keeps its job afterwards. Ours is 41 bytes and needs no
state to make. From the OP Stack, that the deadline should hold with no poster at
all; that became the last call ([003](003-forced-inclusion-deadline.md)).

**Refused.** Every kind of mode. A freeze makes one missed deadline the end of a
fare system, and an owner's switch puts somebody between a rider and the exit.
Here, being overdue is a fact about one entry and changes nothing else.

**A trap that we designed around.** After its window expired, the OP Stack's
batcher could find each new batch stale on arrival (optimism#11228). So our
sequencer's batch names the previous *sequencer* batch, and stays valid over any
fallbacks that land meanwhile, provided that it starts by advancing as far.

## Deposit finality

| | waits for |
| --- | --- |
| OP Stack | 4 blocks; a deeper reorg reorganises the rollup too |
| Arbitrum | the base chain's `safe` block by default, and checks the queue's hash there again |
| Linea | the base chain's `finalized` block by default |

A gate that has opened cannot be closed again, so the OP Stack's choice is not
ours to make. We wait 64 blocks, against reorgs of at most 40.

Waiting is not enough, though. In March 2024 Polygon zkEVM was down for hours
because its synchronizer kept a deposit that a reorg had removed, and the
sequencer used it. In all three above, the wait is the sequencer's own setting.
Ours is a rule of the inbox, and a batch names the queue's length and hash, so a
sequencer with a stale view gets a refusal instead of minting money.

## Getting out

Arbitrum and Linea mark a withdrawal as spent by its position, in a bitmap.
Polygon's Plasma bridge derived the mark from the proof's bytes, and one burn
could be claimed under many encodings of the same path. We use the position, and
a leaf has exactly one valid path.

When dYdX v3 was frozen, leaving took several transactions and a proof, and most
people needed a third party's tool for it. A right that takes a specialist to use
is not much of one, which is why there is `kestrel exit` ([011](011-stateless-exit.md)).

## Where we are weaker

They all run on a chain that nobody owns. Ours is a replicated ledger whose
majority is trusted, and it does work that a real chain would charge dearly for
([002](002-re-execution-or-proofs.md)).
