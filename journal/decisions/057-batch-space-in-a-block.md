# 057: How much room should a block give to batches?

**This still holds.**

## The problem

A batch's signatures were checked 40 blocks after it was posted, and its roots are due after 64. A hostile operator could post 40 blocks of forgeries before any node had looked at one.
At an eighth of the share, blocks slowed fivefold. A full block of forgeries is 840,000 signatures, or half a minute of one core.

## What was done

Signatures are checked as a block takes them, and the verdict is kept by the batch's ID. The producer then knows what it owes, and the `Mine` command says how much room batches get.
It is policy, so nodes need not agree on it, and a producer with more cores takes more.

- **Throttling on unverified bytes alone** misses advances and burns, which verify quickly and cost when they are executed. A lag in settlement shows that only after 40 full blocks are posted.
  So unsettled batches are also weighed, with an advance, a burn or a forgery at about ten times its size. The weights are round guesses, which the runs below bear out.
  Counting forgeries also bounds memory, since a malformed signature is cheap to reject.
- **A floor of twice the peak** is 121,000 forgeries a block, or 2.2 cores for ever. A node of four that also serves floods may not have them. So beyond four unverified blocks' worth, batches
  get nothing until it has caught up. One core clears that much in about 64 blocks.
- **Forgeries one by one.** A spoiled group is checked twice. `go test ./internal/settlement -bench Forgeries` gave, at best of 15 on a busy machine, 14.7 µs a good signature, 43.2 µs a forgery, and 37.0 µs when
  the first attempt is skipped. Halving a group to find its forgeries was not built: it helps only an attacker who posts few. The first version shared a flag among the cores
  ("settlement: after one forgery, a block's signatures are checked one by one"), which the rules may not do. Now the node expects forgeries for 64 blocks after one.

Throttling broke something else. A batch whose parent is missing waits 16 blocks, which used to outlast a full pool. At a seventh of the room it does not, and the chain of batches was cut. Now
descendants of a batch that waits for room wait with it.

## Measured

One node at the default shares and an operator that offers 64 MiB a block, together on four cores, for 110 blocks. Other work had the machine's 32 cores at a load of 35 to 80.

    taskset -c 0-3 go test ./internal/ledger -v -run MeasureOperators/forgeries -operator 230s

| The operator posts | Taken in a block, after the first ten | The longest interval | The most live heap |
| --- | --- | --- | --- |
| forgeries | 8 to 15 MB | 2.32 s | 708 MiB |
| bare advances | 9 to 15 MB | 2.03 s | 839 MiB |
| dust burns, of which the first million take effect | 9 to 26 MB | 2.04 s | 1,065 MiB |
| one valid payment, again and again | 9 to 26 MB | 2.15 s | 1,089 MiB |

The genesis has two accounts, so there are no cache misses, and the burns' heap includes the operator's 150 MiB.

`MeasureOperators/honest` offers the 600,000 signatures a block of 300,000 payments a second. Free to use any core, it was not throttled in the 40 blocks that were logged. Confined to ten cores
that the other work shared, it was throttled between blocks 30 and 40, when it took 36 MB a block of the 43 offered. The backlog was not logged, so that checking had fallen behind is a guess.
