# 104: How are the rules of orders searched?

**This still holds.**

## The problem

The rules were designed on an abstract model, which had no expiry, ageing, amounts, guessed heights or appointments. The project's search runs the real code, but on chains of ten blocks with scaled depths,
and a gap ages after 65,536.

## The options

- **Scale the lead and the life too.** They would become parameters that only tests change, and the real constants, with their relations to 64 and 43,200, would go unsearched. Not built.
- **Search the rollup alone, at the real constants.** Its clock can leap, so six hours are one move. It leaves out reorgs, which cannot reach what the rollup has processed from the queue, and which only choose among the orders of batches that it tries anyway.

## The choice

The second, as `TestEveryOrderOfOrders`, with appointments and their reorgs added to the old search. Each of a few signed tries is offered to an honest sequencer, posted by a lying one or forced, among top-ups, exits and leaps.
Every step is compared with the oracle. Apart from the oracle, it checks that no order is charged twice, that no failed or refused try is charged, and solvency; and in every state, that an exit takes everything and that a new forced order
is paid, at four heights from a life ago to the full lead.

| | Moves | States | Seconds, on three cores |
| --- | --- | --- | --- |
| Eight errands, `-orders.moves 6` (4 by default) | 6 | 1,888,357 | 54 |
| Four openings with appointments, `-search.moves 4` (3 by default) | 4 | 474,017 | 48 |

Neither broke a promise, nor did 2,000 cases of each random walk. The oracle has the same author as the rules. It shares no code or representation with them, but it could share a misreading.

## What stating the properties changed

None of these came from a failing run. Each showed when a property had to be written down exactly.

- **"A try whose failure is final is never charged" is false of four failures in a batch.** An operator can post a try before its sender or payee is open, before it is in force, or with a false signature, and post it properly later.
  Using the try there would let it void requests with no signature at all. So those receipts are no verdict, and the protocol says so in section 7.
- **The last order's window wrapped around.** Its `next` would be 2^64, which is 0, and every order of that account would be open again. At 2 s blocks that is 68 years off, but 12 days at the 1 ms that a genesis may have. The top height never runs.
- **An order far ahead of the clock must not hear `overflow`,** since it comes into force later. It hears `too_early`, unless it would expire first.
- **A new order is certain to be paid only while the window has room** for the gaps above it, and if its height is at least 64 above the deposit that opened the account. An exit has neither condition.
- `expired` at a gate does not bind a copy that is already in the queue. That was so before orders.

## What failed

Eight planted bugs test the searches, six of them with the oracle switched off. Two went unseen at first: closing a new account's orders only below its deposit's height, and giving a verdict to an early try.
Each takes five moves from an account with no deposit, and the search made four. An errand that starts with the deposit on its way finds both.
