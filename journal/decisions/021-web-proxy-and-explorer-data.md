# 021: How do pages reach the nodes, and what is the explorer sent?

**This holds in part.** The relay and the overview hold. A page with a key calls base nodes directly ([082](082-key-access-without-the-operator.md)).

## The problem

A wallet page needs three parties: a follower for proofs, the base chain for deposits and exits, and a gateway for payments. An
explorer needs to show a chain whose blocks, at 30,000 payments a second and 75 bytes a payment, are 4.5 MB each. And a demo needs
buttons that kill the operator, which must never exist on a deployed node.

## How a page reaches the nodes

| Option | For | Against |
| --- | --- | --- |
| the page calls each node itself | headers come from the base chain, not through a follower | every node needs a certificate that phones trust, the policy must allow their addresses, and failover is written again in TypeScript |
| the follower is a reverse proxy | a few lines | it forwards whatever a path or header says, over a connection that carries the follower's certificate |
| the follower serves a list of calls, and makes each anew | nothing unlisted can be reached, and each call can be cut down | one line for each call |

We took the third (`internal/follower/portal`). The first looks safer than it is: the follower also serves the code that would do the
checking, so whoever uses its wallet trusts it already. SECURITY.md says so. We did not build the other two.

The relay cannot simply retry. A base node that is paused may mine a `Submit` after a second node has refused it, and only the
sender can number its tries against that. So a write moves to another node only if the first surely did nothing, and otherwise the
page is told `outcome_unknown`. In one run of `TestRelayedAnswersAreTrueUnderFaults`, 16 pages paid while gateways and sequencers were
paused and killed: 988 were told "confirmed" and were final, 122 were told `unavailable` and had no effect, and 27 were told neither.

The first limits were a rate for each address and a cap on calls in progress for everyone. Reading them over showed
the hole: a `Submit` waits for a block, so one address within its rate could hold nearly every place. Each address now has a share of both.

## What the explorer is sent

Headers alone do not say who posted a batch or how many payments it held, and blocks are far too large. So the follower counts as it
goes (`internal/follower/overview`), and the page asks for what is new since the tip that it has. It polls, because a browser has six
HTTP/1.1 connections to a host for all its tabs, and a stream would keep one for good.

We ran 30,000 payments a second for 100 s among 200,000 accounts, killed a base node and a gateway, and dropped 20 blocks. One follower
served Chromium and 200 scripted viewers. The machine was very busy with other work (a load of about 50 on 32 cores).

| | |
| --- | --- |
| the first load of the page | 100 kB |
| after that | 2.2 kB a second, against 2,250 for the blocks |
| the browser's main thread | 17 ms a second, with a heap of 6 MB |
| the viewers' 17,469 overviews | none failed; p50 6 ms, p99 127 ms |
| their 17,469 relayed questions | none failed |

That run had an empty queue. With a million entries waiting and 65,536 claims in a block, counting takes the follower 86 µs a block,
and adding up the queue 24 ms more, which is done outside its loop and only if somebody looks (`BenchmarkCrowdedBlock`).

The four parts of the locked money each come from their own source. Taking one as the remainder would have been easier, and the
page's "they agree to the cent" could then never have failed. A browser test forges an overview to see each tick turn red.

## The buttons

A follower flag would put the administrators' tokens and the code to use them one typo away from production. They live in the `up`
process instead, in front of an ordinary follower (`internal/devnet/console`).

## Wrong guesses

- The demo first took "the lost payments are posted again" to mean that the batch number was back where it had been. A screenshot
  of a reorg during censorship showed that step waiting with the payments already on the chain: the sequencer had rebased, and put
  them all in one batch. It now counts requests.
- An abandoned fork slides left with the blocks beside it, and 6 s after a reorg a picture showed red blocks under "Final", as if
  finality had been undone. A fork now says how long ago it was abandoned.
