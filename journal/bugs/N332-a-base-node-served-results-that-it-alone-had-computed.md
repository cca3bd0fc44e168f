# N332: a base node served results that it alone had computed

## How it showed

An internal review of promise 75 flipped one bit of a balance in a base node's memory, and had that account pay. For up to 21 ms the node gave the false balance, with a state root of its own, and then halted.
Once `kestrel balance` printed it as `final`.

## Cause

[A2](A2-base-nodes-never-compared-their-blocks.md)'s votes held back blocks, and not what settlement had made of them. Accounts, receipts and the burn log were served as soon as this node had executed a block.

## Fix

Receipts and burns are served only up to the newest block whose roots are agreed. An account can be proved only in the newest state, so that answer waits for the votes, for up to 2 s.

A follower still gives a `posted` balance that it alone has computed, since no header records that yet. Memory that is damaged after the votes gives a proof that does not verify.

## Cost

Those reads are one round of votes later, a few milliseconds. A node whose settlement is over 2 s ahead of the majority's answers `unavailable` about accounts, and the client asks another.

## Tests

`TestANodeServesNoResultThatItAloneHasComputed`, in `internal/base`.
