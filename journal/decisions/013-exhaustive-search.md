# 013: How are the bridge's rules tested at their boundaries?

**This still holds.**

## The problem

The bridge's rules meet at boundaries: eligible, overdue, last call, final, fixed. A reorg can land on either side of each. Scripts
test the meetings that somebody thought of, and at the real depths a random walk needs 192 blocks to reach one last call.

## Options

1. **A specification for a model checker.** It would check the design, but not the Go that we ship, and the two would drift apart.
2. **Random walks at the real depths.** Real code, but nearly every step is a block in which nothing is about to happen.
3. **Shrink the depths, and search the real code.** The rules read their depths from `Params`, and a chain can be cloned.

We took the third, and run the random walks at small depths too. The scripts stay at the real ones, so the constants are tested as well.

## How it works

With reorgs of R blocks that may add 1, finality and the fallback lead are R+1 and the deadline is 3(R+1): the least that keeps the
relations between the real numbers. A move is a deposit, a forced payment or burn, a fallback, a claim, an orphaned batch posted again,
one of four batches (honest, slow and thieving, censoring, early), or a reorg of any depth and growth in any of four modes. Mining is
free up to a horizon. Every block is audited twice: against P1 to P5, from blocks, receipts and balances alone, and against a naive model.

A few moves from genesis cannot reach a last call, so the search starts from seven fixed openings, and is exhaustive only from there.
Each opening names events that it must come across, or the test fails.

Two states count as one if their tips have the same hash **and** the same transactions were orphaned on the way. The tip alone would
merge more, but would assume that a reorg leaves no trace, which is the thing to be tested.

| R | Opening | States in `go test` (3 moves) | With 4 moves and 2 more blocks | Steps of those that paid a claim after a reorg | ...for a burn whose first claim was unwound |
| --- | --- | ---: | ---: | ---: | ---: |
| 1 | genesis | 29,028 | 1,368,233 | 6,813 | 4 |
| 1 | overdue | 12,721 | 499,875 | 3,247 | 1 |
| 1 | last call | 13,211 | 649,458 | 65,498 | 196 |
| 1 | claims | 22,182 | 1,262,321 | 113,561 | 463 |
| 2 | eligible | 11,196 | 797,270 | 0 | 0 |
| 2 | overdue | 13,720 | 835,447 | 47 | 0 |
| 2 | claims | 40,670 | 2,785,154 | 312,718 | 1,131 |
| | **all** | **142,728** | **8,197,758** | | |

The default takes 5 s on two cores of a shared Xeon. The deeper run took 7 minutes, summed over the openings, and found nothing:

    go test ./internal/testkit/scenario -run EveryInterleaving -v -search.moves 4 -search.blocks 2

## What was found, and by what

The search found no bug. Reading the code as an attacker found four, and fuzzing a fifth. None could lose money. Three were in the
pool under a flood, where a search of four moves cannot see.

1. **The operator could keep exits out.** Burns had a quota of their own for each account, but shared the pool's room with payments,
   and the operator holds a day of everybody's signed payments. Now an account's first waiting burn has room of its own.
2. **So could anyone**, with forced requests from fresh keys, or with expired ones. Blocks refused them, but until then they filled the
   pool, and could be sent again. They are now refused on arrival.
3. **Unsigned last calls** filled the pool's room for fallbacks in the same way.
4. **A replayed header could crash its reader**, by claiming 2^62 burns: the bridge made a slot for each. Nullifiers are now a map.
5. **A damaged checkpoint could be read, and then panic** when a waiting deposit was credited. Reading now checks the deposits.

Still open: the base chain has no fees. Unfunded deposits can crowd real ones out of the pool, and someone who opens hundreds of
thousands of accounts, at a cent each, can fill the room for exits. Once in the pool a burn is served in turn, and once in a block P3 holds.

## Can the tests fail?

We planted 19 bugs in a copy, such as each deadline off by one, a nullifier that survives a reorg, and a self-payment that mints, and
also undid fixes 1 to 4. The tests caught 22 of the 23, and the search by itself caught 8. The survivor was two clones of a bridge sharing
their queue marks: the test changed one clone and then looked only at the other. It now keeps both running, and catches it.

## Wrong guesses

- The first scaling set finality to R plus the growth. With no growth that lets plain mining settle a block that a reorg can still
  reach, as the audit said at once. Finality must exceed R as well; 64 does.
- Two openings stopped a block short of the claims that they were there for, and two expected an early batch to be refused, when the
  pool in fact holds it back. Without the list of events to reach, nothing would have said so.
