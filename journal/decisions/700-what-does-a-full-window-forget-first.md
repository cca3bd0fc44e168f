# 700: What does a full window forget first?

**This still holds.**

A sender who ran dry at 3,000 taps a second heard `nonce_used` for 4 of 59,997 ([601](601-does-a-collect-wait-for-a-gap.md)). Each void leaves a gap with the later tries of its order.
Her window had 64, and forgot the lowest, which was sometimes an order on its way through another gateway. `TestATapThatHerOwnDeclinesOvertakeKeepsItsVerdict` shows it with no race.

| Option | |
| --- | --- |
| She waits for the lowest gap | She never recovers ([513](513-who-waits-for-a-gap.md)) |
| More free gaps | It only moves the rate at which it happens, and costs memory for every account (P10) |
| A void closes its order | No decline could be tried again, so a bill would need a new order after each |
| Keep the newest 32 declines, and forget the others first | It halves the room for overtaken orders, and needs a second constant in the rules |
| **Forget every gap that has only a declined order before any other** | Chosen. Such a gap is one of fewer than 32 nonces, so the rule needs no new state |

Only the last was built. With it, the gaps that hold an untried order are the same whether her taps are paid or declined. So the sequencer's third kind of sender, who ran dry and never waited, is deleted: it counts those gaps alone, for everybody.
The base chain declines nothing, so its windows are as they were.

**The price.** In a full window a declined order can be closed at once, if the next order is used. Its repeat then hears `nonce_used`, which is true, and the purchase needs a new order. A bill or a refund is drawn at random, so its gap is wide, and is kept as before.
The pages took "closed, with a lower gap" for "probably paid". They use that only to withhold advice about a refund, whose order is such a draw.

## What cannot be removed

A window that P10 bounds by 64 gaps can tell apart only so many orders. Take 65 paid orders, each drawn above an untried one. The window must then refuse the last, or call one of the 65 untried ones closed: to do neither it needs 65 gaps.
So a rider with under 1.00 who draws afresh each time waits at her 57th ride in 36 hours, and a collect beyond 64 closes her oldest order. Section 14.1 of the protocol states both.
`TestARiderWaitsRatherThanForgetATicketAtAGateWithNoSignal` and `TestNoBillOrRefundWaitsForAGapBetweenDraws` have the bounds.
