# 630: How is an order kept to one layer?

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
A statement's row for a gift still shows its order as `ord1…`: that is a follower's record of what is final, and nobody repeats from it.
