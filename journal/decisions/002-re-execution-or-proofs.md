# 002: Re-execution, fraud proofs or validity proofs for settlement?

**This still holds.**

## The problem

The bridge pays claims against a burn root. If it takes that root from the
operator, the operator can pay itself everything. Something has to check it, and
at 30,000 payments a second the cost of the check decides the design.

## What checking costs

Measured on one core of a shared Xeon server, with other work running:

| | each payment | at 30,000/s |
| --- | --- | --- |
| a signature, alone | 60 to 69 µs | about 2 cores |
| a signature, in a group of 256 | 19 to 20 µs | 0.6 of a core |
| executing it, and the Merkle roots, among 4 million accounts | 3.6 µs | 0.1 of a core |

(`BenchmarkVerify` in `protocol`, `BenchmarkSettlePeakBlock` in `internal/settlement`.)
So running the whole rollup again costs a base node about 0.7 of a core, and
signatures are five sixths of that.

## Options

| | the base chain's work | a thief is stopped if | burn to cash |
| --- | --- | --- | --- |
| believe the posted root | none | never | 64 blocks |
| fraud proofs | none, until a dispute | an honest watcher is online, and is not censored | 64 blocks and a challenge period; about a week in Arbitrum and the OP Stack |
| validity proofs | one proof a batch | always, if the circuit is right | 64 blocks, or the proving time if that is longer |
| **re-execution** | 0.7 of a core on each node | always | 64 blocks |

**Fraud proofs** do not remove the work. They move it to a watcher, who must check
every signature just the same, and they add a dispute game, bonds, and a way to
prove one step. The wait would be set by how long a watcher might be kept off the
chain. Worst, our hardest case is the one where the operator is hostile and no
follower is running, and there they give nothing.

**Validity proofs** are what we would want on a public chain. We did not measure
one. Ed25519 and SHA-256 are both poor fits for a circuit, so it would mean other
signatures and hashes, and a prover that keeps up with 30,000 a second. It would
also put that prover on the exit path: somebody must prove a fallback batch before
its burns can be claimed, and a phone cannot.

**Re-execution** was chosen. It is the only one in which a rider needs nobody, and
the code that does it is the code that followers and `replay` need anyway.

## What makes it affordable

Settlement is off the path of a tap, and off the path of a block. The inbox checks
only what is cheap. A block is executed once it is 40 deep, when no reorg can reach
it, so there is no undo; its roots are not due until it is 64 deep, which leaves 48
seconds for 1.4 seconds of one core's work.

A batch's signatures depend on no balance, only on which key has which index, so
they spread over any number of cores. `BenchmarkReplay` compares a full replay of
1.2 million payments among a million accounts with checking their signatures and
nothing else, in payments a second:

| | signatures alone | replay |
| --- | --- | --- |
| 8 cores | 445,000 to 457,000 | 302,000 to 372,000 |
| 8 cores, on a busier machine | 270,000 to 278,000 | 243,000 to 272,000 |
| 2 cores, on the busier machine | 91,000 to 93,000 | 80,000 to 81,000 |

The machine was shared and the rows are noisy. Replay's time includes decoding the
blocks and hashing the genesis, and the blocks came from memory, not a network.

## The price

Every base node does the work, so adding base nodes adds no capacity. No public
chain would run this for us; here the base ledger is ours, and its majority is
trusted already. And a node that cannot keep up makes blocks wait.

## The seam

The base chain's rules know nothing of how a root is found. They are handed one
function, `chain.Settled`, from a height to a `protocol.Commitment`, and
`bridge.Open` records what it returns. Today the ledger backs it with
`settlement.Engine`. It could instead return a commitment that came with a valid
proof, or one that has outlasted its challenge period. The queue, the inbox, the
claims and the solvency check would stay as they are. What would have to change is
the fixed lag: a header now always settles the block 64 below it.
