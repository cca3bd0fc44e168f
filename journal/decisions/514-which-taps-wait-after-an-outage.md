# 514: Which taps wait after an outage?

**This still holds.**

When a batch is posted late, one reorg can decide whether a fallback goes ahead of it. The earlier sequencer then made every account wait that any unfinal entry or payment named (decision 411).
In an outage drill that was 2,175 riders, of whom 22 had an unposted payment.

Every order of events is an interleaving of two fixed lists: the operations, and the entries that no fixed block has run. A tap comes after both. So it needs a floor under its sender's balance that holds in all of them.

| Option | |
| --- | --- |
| Run both extreme orders, and compare | It is wrong. A payment can succeed before an exit and after a later deposit, and fail between them |
| Close the set of doubtful accounts over all payments | It needs many passes, and an attacker chooses how many |
| **One pass, in which each entry takes its money first and gives it last** | It rides on the replay, and goes on with each new tap |

Only the parties of the entries that can move get a floor. If no operation touches one, its entries keep their order, so it is dropped again. A debit is *sure* if the floor covers it and every entry that may come first,
and no operation and entry share its order. A payment that is not sure gives its payee a floor, without that money. A covered one is always sure, so the agency never has one.

## How close it is

`TestAHoldAgainstEveryOrderOfEvents` tries every interleaving of 8,000 random races among three accounts: 111,297 orders. No tap that the hold let through could fail in any, and every nonce that could differ was contested.
Of the taps that every order funds, 7.2% waited. So it is not exact. It counts a debit that can only fail, and two that cannot both succeed. Those races are far denser than real ones, in which only a rider who both tapped and forced has a floor.
