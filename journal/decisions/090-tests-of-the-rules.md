# 090: Where should the tests of a rule live, and how do we know that they work?

**This still holds.**

The rules were tested from `lab/scenario`, by scripts, random walks and exhaustive searches. Someone who changed the bridge and ran
the bridge's tests learned little: it had four, and they all passed with the check against a second claim removed.

## The options

1. **Leave them together**, and tell people to run `lab/scenario`. That takes about 30 CPU seconds even with `-short`, and nothing in a package points there.
2. **Move each script beside the package whose rule it tests**, as etcd's raft keeps its data-driven tests. No assertion changes.
3. **The same, and add direct tests for whatever a mutation shows to be missing.**

The second was built first. With it, the packages' own tests caught 18 of the 20 planted bugs that touch the rules or `protocol`. Planted bugs are
those that we thought of, so `TestMutants` in `lab/planted` was written. One at a time, it switches off each condition and each statement of a
file, and moves each comparison's boundary by one. It ran on the twelve files that decide most about money: the bridge's `block`, `claim`, `exit`, `inbox` and
`queue`; the chain's `chain` and `reorg`; the rollup's `execute`; settlement's `engine` and `execute`; the account's `table`; and the Merkle `frontier`.

| mutants that the package's own tests miss | scripts moved | direct tests added |
| --- | --- | --- |
| account | 19 | 5 |
| merkle | 1 | 1 |
| rollup | 20 | 1 |
| settlement | 11 | 6 |
| bridge | 32 | 0 |
| chain | 30 | 12 |
| all | 113 of 414 | 25 of 415 |

The rollup's own tests had never run an exit. The bridge's checks were hidden behind the pool, which refuses the same things first, although a replayed
block and a reorg's orphans do not pass through the pool. None of the new tests found a bug in the rules.

## The choice

The third. `TestEachRulesPackageCatchesItsOwnBugs` applies each of the 20 patches, and requires the tests of the patched package to fail.
Each is caught by a test with fixed input, so that check does not depend on luck. `TestMutants` stays a tool to run by hand, since it takes minutes and its output needs reading:

    go test ./lab/planted -run Mutants -timeout 1h -mutate internal/rules/bridge/claim.go

Of the 25 that survive, 16 change only speed or memory, or nothing that can be reached. Nine were real gaps in the chain's own tests, which `orphans_test.go` has since closed: three pass on an error from
replaying the chain's own blocks, four concern orphans that find the pool full or are in it already, and two the order of shuffled orphans within a block.
The other files, the pool among them, were not mutated.

## The inner loop

`make quick` runs a list of packages with `-short`, without the three long searches. Pinned to two cores of a busy 32-core machine, with a warm build cache and
`-count=1`, it took 26 seconds, and 50 of CPU. It is a list because `-short` alone is too slow: the simulation takes over 65 CPU seconds, and the base node's tests over 30.
