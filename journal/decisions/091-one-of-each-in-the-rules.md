# 091: Which of the decoders, chains, fallback searches and models are really the same?

**This still holds.**

A review counted three decoders, three chains in memory, three ways to find which fallback is due, and four models of a payment.
Two copies of one thing drift apart. But a check that shares code with what it checks shares its bugs too. Each case was decided by itself.

## Decoders: two of the three became one

`protocol` and Raft's `wire` each read fields off a slice, with bounds checks of their own. Both now use `internal/kit/fields`, and add only their
types and byte order. That is the hot path of a batch, so it was measured: `BenchmarkDecodeBatch`, run in turn three times on a busy machine, took
7.5, 6.7 and 7.4 ms before, and 6.6, 5.5 and 7.2 ms after. That shows no loss, and is too noisy to show a gain.

`internal/kit/codec` stays. It reads snapshots of millions of accounts from a stream, so it copies, meets I/O errors, and cannot check a length against
what is left. `fields` does none of that, and returns slices of its input. One type for both would put an interface call or a buffer's refill in front of
every field of every payment. That was not built.

## Chains in memory: three became one

`basetest`, the sequencer's tests and the audit's tests each wired the chain to settlement by hand. They now share `basetest.Chain`, which settles a block when it is fixed, as a base node does.

`scenario.World` only looks like it. It settles every block at once on a clone, keeps every frame so that a search can branch, and audits each block against the oracle.
Because it executes each fork, it can check that no reorg changes what was executed, which a chain that settles only fixed blocks takes for granted.
The chain's own `testChain` has no settlement at all, so that it can make up a billion burns.

## The fallback that is due: one rule, and three sources

The rule is now `Params.FallbackLimit`: the fallback that is due names the newest waiting entry at or below that height. Before, the follower and the light client each spelled it out,
and the exit had it the other way round. A test of the bridge holds the rule to what the inbox accepts.

How each caller finds that entry still differs, because they know different things. A follower has the queue in memory, and must go on without asking anybody. The light client
searches headers. An exit asks only about its own entry, so that what it downloads does not grow with the chain (P10). One search for all would change what they send and fetch.

## Models of a payment: one, and some sums

`lab/oracle` is the only code in Go, beside the rules, that decides whether a payment takes effect. The bench's audit and the hostile drill run the real settlement.
The other places that add and subtract balances decide nothing, and stay:

- The simulation enters the oracle's outcomes in books of its own. That checks P1 against the oracle as well as against the rules, and would check nothing if it read the oracle's balances.
- The end-to-end tests add up what a gate heard confirmed, and a follower's test adds up the history that it serves. Each compares one answer of the system with another.
- `lab/peers` works out the balances that its workload should leave in other systems, which have none of Kestrel's rules.
