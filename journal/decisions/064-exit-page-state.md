# 064: What may an exit page remember, and whom may it ask?

**This still holds.**

## The problem

The page's exit was a forced burn with a nonce. A queued request is public, so a gateway could name that nonce as the rider's next, and one fare took it.
The page then found a used nonce and no burn, concluded that the follower was hiding a proof, and said so for ever. We reproduced that in a browser
(`a gateway's lie and one fare cannot void an exit`) and through the command line (`TestALyingGatewayAndOneFareCannotVoidAnExit`).

The rule's fault is mended by the exit of protocol 2. But the page had two of its own: it drew a lasting conclusion from one observation, and it kept proofs,
which now expire after a day.

## What it remembers

| Option | For | Against |
| --- | --- | --- |
| The signed bytes and the proofs, as before | Few reads | A stored proof goes stale, and an exit of hers that another device sent has another ID |
| Nothing, as `kestrel exit` does | Any device can carry on | A page is reopened all the time. It could not tell "my exit is final" from "an old one is", and would leave again with new money |
| **Two heights, and the burns' indexes** | Nothing in it can go stale | A proof is fetched again for each try at a claim |

The first height is the settled clock when the round began. Any exit of hers above it will do, whoever sent it, so adopting one and recovering from a reorg need no code.
The second is the height that it signed, which gives the same bytes again. We thought of signing afresh at every block, which needs no memory. But each signature stays
valid for a day, and after a reorg one of the later ones can lie above her new turn, where anyone could use it to empty her account a second time.

The indexes are there because a base node stops listing a burn once its payout is out of a reorg's reach. If someone else claims for her while the page is shut,
the page never sees the amount. It then says that nothing is left, and not that there was nothing.

## Whom it asks

Only the base chain. That has two costs. The newest balance that a base node knows is 40 blocks old, so the figure before the button is too, and the page says so.
And a payment that arrives in the last 40 blocks of an exit is not noticed. It is safe, and a second press takes it.

It no longer waits for a block when it sends. With full lanes that wait may be a hundred blocks, longer than any call should be held open.

## The relay

The relay gave each address an eighth of its room, and loopback all of it. A test with calls that wait for a block showed a rider refused, for as long as
the flood lasted, by 32 addresses or by one on loopback (`TestNoCallersCanShutOthersOut`). A smaller share would only raise the number of addresses that it takes.
So the relay now uses the scheduler and the quota of the base nodes: addresses take turns, and a full relay ends a call of whoever holds most.
A call holds at most 64 items, since to a base node the follower is one caller, whose turn a rider shares with everyone else who uses it.

## What stayed

The wallets still believe no nonce above 2^62 without proof. That was added for the old exit, which no longer needs it. But an operator who could use up
a rider's nonces would end her forced payments for good. The random nonce for a forced request with nobody to ask is gone, since a base node now answers.

The command line finds a forced burn by its ID without an index: the headers say which part of the burn log its block made, and it reads only that.
