# 630: How is an order kept to one layer?

**This still holds.**

The two layers share no window, so the chain charges one order once on each. [Decision 530](530-a-purchase-is-its-order.md) gave payees a `bill1…` that only the rollup takes, and left `ord1…` good on both, behind one question to the other layer.
No node knows of a request that is on its way, so two devices that named one `ord1…` could still pay twice. So could a payout's row that another device paid by hand. The default of `kestrel order` was the unsafe one.

| | What goes wrong |
| --- | --- |
| Go on asking the other layer | Silence, or a request in flight, pays twice |
| Base money takes an `ord1…` only in the wallet that drew it | Scripts keep working, but another device can still `pay` it |
| A transfer first closes its order on the rollup | It needs a rollup account, and with no operator half an hour |
| Put the layer in the order's bits | Refunds use all 28 of its number, and its height is bound by a rule on both layers |
| **Every `ord1…` is a bill, and base money for another key has `base1…`** | `transfer --order $(kestrel order)` needs `--base-money` |

Both uses of one printed order were documented, so any remedy must break one. This breaks the rarer, before any money moves, with an error that names the flag.
A deposit to one's own account pays nobody, so it takes either name, and the usual script for topping up is unchanged. An `ord1…` that a release printed for a transfer still repeats it, in the wallet that signed it.

It deleted `bill1…`, which no release had, and the question to the other layer. A till's links are again those that released wallets read.

**What it missed.** A tester paid a payout's deposit by hand from a second device, with its `base1…`, and the next run paid it again. No node finds a deposit by its order, and the payout took "closed, and by none of my IDs" for "forgotten".
Having every device sign the same bytes would have made each named transfer valid for 32 days, and left `--expiry`, another amount and a transfer open. Paying a deposit by hand gains nothing over a rerun, since both need only the base chain.
So such a row is `row1…`, and only its own bytes are ever signed for it. And a row counts as forgotten only if the account has forgotten a lower order too, which covers the orders that releases printed.
A statement still shows a final gift's order as `ord1…`: that is the followers' API, and nobody repeats a purchase from it.
