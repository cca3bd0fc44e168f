# 069: Which faults excuse a delay in the simulation's checks?

**This still holds.**

## The problem

P9 is for a rider who can reach a base node, and the stricter P7 is about what the sequencer knows. In the simulation of [015](015-deterministic-simulation.md) she
often cannot, and it often does not. A check that excuses every fault checks nothing, and one that excuses none fails honest runs.

## The options

- **Check only after the faults end.** Simple, but no wait would ever meet a reorg, a restart or a snapshot.
- **Add slack for each fault.** Each allowance is a guess, and a bug hides in their sum.
- **Count only what arrived.** Chosen. A block counts against her wait if the base chain applied a submission of hers at the tip before it. The
  argument for the bound needs no more: each such block serves her, or uses up the turns of a share of those ahead. So there is no slack at all.
  In the same way a replica is held to the header that it had when a tap reached it, the chain's height when its process started, and the tip of the last rebase.

A node that refused her without a submission would not be counted, but she must still be out by the end of the run.

## The crowd

One seed in 8 has 38 hostile accounts and shares of 1 or 2. They act the instant that there is a new tip: they exit, claim, burn dust, open accounts, and replay
what riders once signed. Among those seeds, half have a backlog of 16 and half have room for only a few more accounts. Half of all seeds have fees.
A seed with a crowd costs several times as much as one without, which is why they are not one in 4, as they were at first.

## Wrong guesses

Planted bugs showed three times that a check which passed could not have failed.

- **The bound on claims.** With the priority of exits removed, no claim waited past it. The crowd had exited, so it had nothing left to burn. Two of its accounts now stay, and keep 64 burns unpaid.
- **The two limits of 64 blocks in P7.** With either removed, 100 seeds passed. Every fault that kept the sequencer from the queue or the inbox kept it from the headers too,
  so it never knew that it was behind. A new fault makes base nodes answer `busy` to just one of those calls. Taps now meet a long unposted batch in 47 runs of 200, and did in 13 of 300.
- **The bound on exits.** Serving by arrival, or refusing when full, breaks the reason for the bound at once, but in 100 seeds never the bound: she
  sends more often than once a block, and sooner or later is first to a free place. That is left so. The search shows both against the bound, and here a pool that ignores turns does.

## Result

Seeds 1,000 to 3,999 passed, on the code of "sim, planted: an operator that hears of blocks but cannot read the queue, or post". In them 135,478 exits were queued,
a block passed over a rider's exit 24,668 times and her claim 5,594 times, and reorgs cut waits short 5,356 times. A tap reached a leader 53,546 times while an old entry waited,
and 17,448 times while a batch was long unposted. A rider had to sign anew in only 2 runs, so that is left to the search, and is not among the events that the test requires.
