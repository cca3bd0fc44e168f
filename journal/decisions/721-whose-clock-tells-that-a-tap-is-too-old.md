# 721: Whose clock tells that a tap is too old?

**This holds in part.** The clock holds. The time that is kept for the commit now follows the commits ([811](811-how-much-time-must-a-tap-have-left.md)).

## The problem

[J3](../bugs/J3-an-overload-charges-taps-with-no-verdict.md) needed no overload. TCP delivers old taps after a gap, and `time_left_ms` is relative, so they looked fresh.
At `27ebbd79`, a gap of 3 s had 27,329 of 30,000 taps charged after their gates had given up.

## The options

| | |
| --- | --- |
| **The tap carries its gate's clock,** and each line at the gateway learns the least offset | A prototype charged 2,821 in that gap, and at 5% loss left 2,068 unserved for 291, since it took the delay out of half the time. It also needs the way back, which the gateway does not know. And a gate that is suspended with its line open would look old for as long as the least offset is remembered |
| **The answer carries the gateway's clock,** and the gate says by when, on that clock, an answer must leave | Chosen. The gate reads the clock late by exactly the way back, so that needs no field. The gateway keeps nothing, and it is how a gateway already tells the sequencer |

The gate believes the later of its last two readings, and allows 200 parts in a million for drift since. A wrong reading costs one refusal, which carries a right one. `time_left_ms` still bounds the result.
A quarter of the tap's time is kept for the commit, in place of half for that and both ways. So a rider with 400 ms now outlasts a failover of 300 ms, and not 200.

A gate also sends nothing on a line that is late with a ping. Those taps end as `unavailable`, which is sure, where they were `outcome_unknown`.

## What is left

An answer that is on its way when the link fails is lost, and no rule can mend that. It is now a stated limit, and `internal/flow` tests its bound: no tap that begins in a gap is charged late.

It costs her nothing. A gate that lets her ride at risk settles that very payment. If it stays shut, the charge has no ride, so the office's formula makes it her credit and refunds it.
`TestAChargeThatGaveNoRideMakesUpForADebtOrWaitsUntilThatIsRepaid` and `TestARiderWhoWasChargedAndKeptOutGetsThroughLater` already check both.

[720](720-how-do-riders-pass-in-an-overload.md) has the figures, under "Not measured".
