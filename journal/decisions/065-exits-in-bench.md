# 065: How does bench send an exit?

**This still holds.**

Every other row's bytes follow from the workload, so bench signs them before the clock starts, and the audit finds a request's row from its
sender and nonce. An exit has no nonce and signs a height. Three things had to be decided.

## Does an exit share calls with other rows?

Bench gathers rows for the base chain into calls of up to 4,096, and a call returns when its slowest transaction has an answer. So we expected
that a workload's floods would delay its exits inside the player, and that the record would blame the chain.

The workload: 100 ms blocks, 50,000 forced payments from four accounts in 5 s, which their quotas spread over some 200 blocks, and 1,000
exits from other accounts meanwhile. One run of each, on a busy 32-core machine.

| | Exit's answer, median and longest | Blocks from due to queued, median and longest |
| --- | --- | --- |
| One outbox for all rows | 13.4 s, 17.4 s | 2, 3 |
| Exits have their own | 54 ms, 110 ms | 1, 2 |

The chain treated the exits alike in both, and the first recorded waits 250 times too long. We had guessed that the heights would suffer most, once all
256 calls were stuck. They hardly did: a call that comes free takes everything that is waiting. Exits now have an outbox of their own, and so do
their claims. The price is that an exit and a forced request that are due together may be queued in either order. The first option is the poster
as it was before "bench: exit rows and fees, and an audit of both". To measure it with exits, have `outboxOf` return `requestsOutbox` for them.

## Which row is an exit on the chain?

These were argued, and not measured.

- **The account's nth exit is its nth exit row.** This needs no memory, and is wrong as soon as a row is refused for want of an account, or
  anyone else with the key sends an exit.
- **Remember each (account, height) that was signed.** This costs a map entry for each signing. We chose it. An exit that bench did not sign is
  then a stranger's, and its signature is verified.

Two rows of one account that sign the same height are the same bytes, so an account's rows go one at a time. The next waits until the last is
settled, as the bridge would make it, and so does not spend 128 blocks or more being told `exit_pending`.

## Whose tip does it sign?

The audit's, though the base nodes may be ahead of it. Before a row is signed anew, the audit is asked whether its earlier bytes are on the chain. If those
are in a block that the audit has yet to see, the turn is above the audit's tip, and the new bytes can never be taken. With a node's tip they could be,
128 blocks later. The audit reports any row that is queued twice.

## What went wrong

To prove a stale claim again we first made every proof against the audit's tip. In the middle of a reorg that tip is up to 40 blocks back, and may
not yet have settled the burn. Two of the review's workloads each sent one empty proof and left a burn unpaid, and both checkers said so.

`drill chaos --scale 0.002 --block-time 30ms --seed 4` reported four vanished confirmations, which had nothing to do with exits. The taps were
sent at 17.77 to 17.79 s and given positions that follow those of their neighbours. Both gateways were cut off at 17.80 s, every sequencer disk was put back at
18.01 s, and the answers arrived with the heal at 19.56 s. That is P7's exception, but the audit went by when the answer arrived. It now also
excuses a tap that was sent before the loss and answered as such a gateway came back, and no other. The Python checker had always gone by the sending.
