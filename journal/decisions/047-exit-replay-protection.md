# 047: What protects an exit from replay, if not a nonce?

**This still holds.**

## The problem

An exit was a forced burn of everything. Like any request it had a nonce, which the wallet drew at random from far above any in use.
Once the burn was in the queue its nonce was public. A gateway then told the rider that this was her next nonce, she paid one fare with it,
the fare was executed first, and the exit failed with `nonce_used`. That worked in every round. Anything that shares a
sequence with her payments can be voided by a payment, so the mend had to be in the rule.

## Options

| | Can something she signs void it? | Can its bytes work twice? | State in the bridge |
| --- | --- | --- | --- |
| A nonce from a range that wallets never pay from | Yes, by any wallet with a bug | No | None |
| No nonce; the bridge remembers each exit's ID | No | No | A set that grows for ever |
| No nonce; an exit counter for each account | No | No | A number an account |
| No nonce; it signs a height, and the account has a *turn* | No | No | A number an account |

These were argued, not built. The counter and the turn cost the same. The turn wins because it does a second job: it is also the account's place
in the line for the lane ([048](048-fair-mempool.md)). A rider needs only the tip's height to sign, and nothing about her own account.

An exit keeps the 187-byte layout of a request, with `to`, `amount` and `nonce` fixed and the height carried in `expiry`. A layout of its own would save
49 bytes, and would need a second kind of queue entry, receipt and history record in every node.

## One rule of the design that we dropped

The design had the bridge refuse an exit while an earlier one was *unclaimed*, unless that one had burned nothing. Its purpose was to leave each account at most one
claim in the lane that goes first. But whether an exit burned anything is known only to settlement, and no header carries it. The bridge would have needed a list of empty exits in each
block, or else empty exits would have had to make burns of 0 that someone must claim. And a rider with an old unclaimed exit would have had to wait for
that claim before she could queue.

So the bridge refuses an exit only while the last one is *unsettled*, which a header does say, and the pool serves the claims of exits round-robin by account, by a turn of their own.
Saved-up exits then get their owner one claim a round, like anyone. `TestNoFloodKeepsAnyoneOutForMoreThanOneRound` has that flood.

## A claim that has no room

Every rollup account now has a base account, so an exit's claim never opens one. A burn to another key might, at the limit on accounts. We could reserve room
when the burn is made, but the rollup does not know the base accounts. The burn's leaf names its sender instead, for 4 bytes, and with no room the money goes back to her.

## What the client lost

`kestrel exit` used to end by reading the newest 40 blocks, up to 200 MB, in case one of them paid the rider. That cannot fit in 1 MB. It now sees payments up to 40 blocks
before its end, and every deposit and forced payment in the queue. A later one is left for the next run.

A wrong guess: we expected the proofs to be most of the download. It is the polling. Two looks a block through a deadline of 900 would be 2 MB, so long waits are
looked in on every fourth block.
