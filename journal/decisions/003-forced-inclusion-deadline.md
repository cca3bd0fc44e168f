# 003: How is the deadline for forced inclusion kept?

**This still holds.**

## The problem

The promise (P3) is that a request queued in block h is processed by block h+D.
The obvious rule is that the operator has until h+D, and after that anyone may
post. It cannot keep the promise: the first block in which anyone else may act is
already too late. We found this by writing the promise and the rule side by side,
before there was code, so what follows is argument and arithmetic, not measurement.

Reorgs make it harder. A fallback that landed in time can be orphaned, and the
new fork can be built past h+D in one step, with no chance to post again.

## The rule

| from block | the entry is | which means |
| --- | --- | --- |
| h+64 | eligible | a batch may process it |
| h+D-48 | overdue | a sequencer batch that leaves it is refused, and anyone may post a fallback |
| h+D | at its last call | the block's producer must add that fallback itself |

**Why nothing happens for 64 blocks.** The sequencer confirms payments on top of
the entries that it has taken. If a reorg could remove or reorder one of those, a
confirmation could turn out false. After 64 blocks no reorg can. Forced requests
wait as long as deposits do, because one queue with one delay has no case in which
a young deposit blocks a due request behind it.

**Why 48.** The deepest reorg replaces 40 blocks and adds 8. A fallback posted in
the first block that takes it can be orphaned only while the tip is at most 39
above that block, so the new tip is at most 47 above it: h+D-1. There is still a
block in which to post it again. `protocol/params.go` stops compiling if this
relation is broken.

**Why there is a last call as well.** That argument covers one reorg and one
attentive poster. It does not cover two reorgs, or nobody watching. The last call
is part of making a block, so it runs inside reorgs too, and takes no block space.
With it, P3 is a property of every valid chain, and `kestrel replay` checks it.

**Why D is at least 192.** A sequencer batch in block B must close at a clock
between B-(D-48) and B-64, a window of D-112 blocks. A batch that a reorg orphans
may be posted again 48 blocks later, and should still be valid, or confirmed
payments would have to be run again. That takes D of 160. At 192 there are 32
blocks to spare for posting. The default is 900, half an hour, so that an outage
of 26 minutes ends with nothing overdue.

## Options rejected

| option | why not |
| --- | --- |
| open the fallback at h+D | nothing is then processed *by* h+D |
| keep that, and promise h+D plus some slack | the same rule under other names, and still void after two reorgs |
| the last call alone, with no posting | it keeps P3, but the promise would rest wholly on the base chain running our code at each block, which a contract on a real chain cannot; posting is the part that would carry over |
| posting alone, with no last call | P3 would hold only while somebody is watching and reorgs are few |
| time the head of the queue from when it became the head | an operator that takes one entry a period makes the k-th wait k periods |
| a limit on entries per fallback | then D holds only while the backlog is small; block space already bounds what can enter at one height |
| let a sequencer batch skip overdue entries, and rely on fallbacks | the operator could go on earning while it censors |

## What it costs

A rider whose operator is gone waits D-48 blocks for the fallback, 64 for finality
and 40 for the claim to be safe: 32 minutes by default. In a run of `kestrel exit`
with D = 192 and no sequencer, the burn was in block 137, the fallback in 281 and
the burn final in 345, which is that arithmetic to the block.

A fallback can also overtake payments that a slow operator has confirmed but not
posted. They are run again after it, and one that then fails is reported as
`dropped`. That is one of P7's two exceptions, and the price of P3.
