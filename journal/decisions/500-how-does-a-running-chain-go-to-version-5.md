# 500: How does a running chain go to version 5?

**This still holds.**

An internal review traced a third of the open issues to two rules. The same bytes ran at a gate and in the queue, so a refusal was only the operator's opinion. And a sealed batch could go stale.
Version 5 gives each signature one door, adds the void and the float, and widens the window of orders. Chains of versions 3 and 4 must reach it while they run, and their old blocks must replay.

## Setting the height

| | What goes wrong |
| --- | --- |
| Any appointment after the new program is installed | Two programs would read one block differently |
| A transaction of its own, with a height | It needs its own protection against replay, its own lane and its own history. A version 3 chain would need an appointment first |
| **An appointment with another first byte** | Nothing. Epochs, reorgs, `kestrel appoint` and the administrator's token on a version 3 chain all apply as they are |

## When a void may come

A request of the old kind that waits in the queue has a tap's very bytes. An operator that lies could void it, which P3 forbids.
So a void waits until the *batch clock* has reached U, by when every such entry has run. That is at least 64 blocks, so the upgrade is final too, and no reorg can take away what a sealed batch needs.
For those two minutes a sequencer can still confirm, since an ordinary payment is valid in every version. It cannot refuse.

The first design had the rollup fail an early void with a receipt. The bridge now refuses its batch, which is one rule in place of four cases, and keeps such bytes from older programs.

## A wrong guess: the time of a tap needs no care

Below U a tap expires by `clock`, and from U by the batch clock. The inbox made the two equal at every payment, so old blocks replay with no switch at all.
But after a fallback the batch clock is the lower. An upgrade at that moment would bring back a tap that wallets had rightly called dead. So the block of the upgrade ends by raising the batch clock to `clock`.
The planted bug `upgrade-revives-taps` shows it.

## Kinds in Go

Forced payments and refunds are kinds of their own on the wire. As kinds in Go, every test for `KindPay` in the follower, the office and the wallets would have missed them, silently. As flags on a `KindPay`, all of that stays right.
The risk moves to the few places that must tell them apart. `DecodeTicket` and `Preview` refuse them, so no gate and no sequencer can take one by oversight.

## The float's key

| | |
| --- | --- |
| A key of the operator's, named in the upgrade | It can pay and exit with no new rule. But its holder must consent, or the owner could name a rider's key; it must be replaceable; and its exit could overtake the guarantees that it backs |
| **A fixed point that is off the curve** | Taking money out needs an operation, the draw. The sequencer orders that among its guarantees, and it has no other authority than the batch |

A draw has no signature, so `Preview` refuses any request from the float. Otherwise a stolen gateway, whose word the sequencer takes for signatures, could draw.
