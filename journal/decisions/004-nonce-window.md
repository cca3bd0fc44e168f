# 004: A strict nonce count, or a window with gaps?

**This holds in part.** The window holds. Wallets now sign orders, which have a window of their own ([102](102-packing-the-window-of-orders.md), [700](700-what-does-a-full-window-forget-first.md)).

## The problem

A nonce stops a signed payment from being charged twice. A strict count does not
suit a fare network: a declined tap leaves a hole, two gates deliver out of order,
and a phone that never heard its confirmation does not know which number is next.
So the rule is a sliding window, and the question is how to measure its width.

Two cases set the requirements.

- **A busy sender during a failover.** A vendor's till that signs 1,000 requests a
  second has hundreds outstanding when a leader dies, spread over many gates, and
  they come back in no useful order. Each that falls out of the window is a funded
  payment refused.
- **An exit against a hostile operator.** The operator may be holding a payment of
  the rider's that it never posted. If one high nonce can push a waiting forced
  burn out of the window, the operator can make exits fail.

## Options

One sender's requests, delivered in a uniformly random order; the share refused,
over 20 shuffles each:

| requests in flight | bitmap of 64 | bitmap of 1,024 | 1,024 gaps |
| --- | --- | --- | --- |
| 100 | 33% | 0 | 0 |
| 500 | 86% | 0 | 0 |
| 2,000 | 96% | 48% | 0 |
| 4,000 | 98% | 74% | 0 |
| 8,000 | 99% | 87% | 37% |
| bytes for an ordinary account | 16 | 136 | 8 |

The bitmap columns count the requests that arrive 64, or 1,024, or more below the
highest seen; only the gap list was built. A bitmap also fails the second case
outright, at any width: one jump moves it past everything.

## The choice

An account keeps `Next`, one above its highest used nonce, and the runs of unused
nonces below it. The window slides only when there are more than 1,024 runs. A jump
of any size costs one run, so to push a forced burn out the operator would need
1,024 withheld payments, all above the burn's nonce and no two adjacent.
`kestrel exit` closes even that by choosing a nonce far above any wallet's.
That needs room above, and wallets ask the operator for their next nonce. A review found
that it could lead one to the very top, and in 1,025 payments make the window forget
everything below. So wallets believe no reported nonce above 2^62.

Accounts that count 0, 1, 2 store no gaps and take the fast path: one comparison.

## What it costs

- A wallet that picks nonces at random grows its account by 16 bytes a payment, to
  16 KiB. That is a fifth of the data that it has made everyone store anyway, but it
  is state and not history. Wallets should count.
- A declined tap's gap stays until 1,024 newer ones push it out.

## The first idea, and why it went

The first sketch was the usual 64-bit bitmap, on the reasoning that a rider has a
handful of taps outstanding. It forgot that vendors send too.

## What the window cannot say

It knows that a nonce is used, not by what. Telling "these very bytes, again" from
"other bytes with that nonce" needs the request's ID, and confirming the second by
mistake would be a free ride. See [008](008-replicate-or-execute-first.md) for who remembers the IDs.
