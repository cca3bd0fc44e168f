# 416: Who refunds a sale that has expired?

**This still holds.**

A payee and her office have different keys, so no window keeps both from paying ([N771](../bugs/N771-a-refund-could-be-paid-twice.md)). Nothing on the chain says that she has an office.

| | What goes wrong |
| --- | --- |
| Only the office | Every other vendor refunds by hand after a day. This was `8ffac259` |
| The payee, unless she gives `--agency` | If she forgets it, both pay. This was built, and replaced |
| The office if a gate admitted the sale, and else the payee | An office also refunds fares that it collected or forced |
| The payee first announces it on the chain | That takes a payment, and she still waits out the office's refunds |
| **Turns by the final clock** | Each waits for the other's turn to end |

The final clock trails the tip by some 128 blocks, which each turn loses. An office looks at a fare every 70 blocks, so its turn of 320 gives it two chances.
A round of 1,280 blocks was tried first. With the 900 that an office waits after a restart, it missed the 1,800 that the office's tests allow, so a round is 768.

**Cost.** A vendor waits up to 466 blocks for a sale that is over a day old, even with no office. An office's first turn begins at the expiry, so most of its refunds are as prompt as before, and a later one waits up to 600 blocks.
A refund now expires with its turn, and an internal review had an outage drop one that was confirmed. So the command waits until it is final. An office signs another by itself.
An office of `8ffac259` keeps no turns. The office's tests jumped over whole turns, and now take a wait for refunds in steps.
