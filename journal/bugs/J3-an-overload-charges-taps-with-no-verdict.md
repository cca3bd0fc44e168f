# J3, J20, J23 and J24: what an overload does to taps

[293](../decisions/293-who-should-shed-an-overload.md) and [147](../decisions/147-gates-on-a-full-link.md) admitted these. [721](../decisions/721-whose-clock-tells-that-a-tap-is-too-old.md) ended J3 in a link's gap. **In an overload it is open,** and so is J20.
It was marked closed for a while, on a model whose gateways shed at 40 ms. [A second reading](../incidents/789-a-second-reading-of-the-changed-fault-tests.md) undid that: real processes at three times capacity charged 2.9 to 7.0% late.

[811](../decisions/811-how-much-time-must-a-tap-have-left.md) then found the cause in the gateway's window, and real processes now charge at most 0.044% late, in fifteen runs. **J3 stays open, since its marked test still fails:** that plays a stand-in gateway, which the fix does not reach.

## How it showed

`lab/stress -accounts 200000 -capacity 20000 -duration 40s overload`, alone on an EPYC without IFMA, the two commits in turn. Each surge had about 895,000 taps, and every audit passed.

| | `8ffac259` | `3e1a4ecc` |
| --- | --- | --- |
| Charged with no verdict in time (J3), thousands | 36, 33, 33 | 31, 33, 34 |
| `unavailable` (J20) | 1,682, 0, 2,456 | 1,065, 0, 0 |
| Slow after the surge (J24), s | 19.5, 1, 0.75 | 0.5, 2.25, 4 |

So J24's 11 to 53 s did not come again. In the first run the host took the cores away, and taps were slow before the surge too. 293's long times were likewise of a later load that was itself near the limit.

## Cause

Gateways that lack the cores to refuse in time also lack them to pass on a confirmation in time.

## What was tried

293's next step was a gateway's window of 50 ms, for 100. With all nodes on one core and 7,500 taps a second, it left 10,918 and 5,304 such taps, against 8,532 and 7,343. That is noise, and it was not kept.

Three more changes were run on the marked test's simulation, of 19,999 taps. None was kept: the first two keep out about as many riders as they spare, and the third broke two other tests.

| | Confirmed in time | Charged too late |
| --- | --- | --- |
| As it is: a gateway sheds what is 200 ms old | 3,749 | 2,354 |
| At 100 ms | 1,899 | 273 |
| At 50 ms | 1,107 | 4 |
| A gate halves its window for a `busy` that took 100 ms, and not 300 | 3,798 | 2,047 |

No rule can bring this to 0, since an answer can always be late after its payment is committed. `kestrel gate` lets such a rider ride at risk, or has her refunded.

**A full link that gates share (J23).** `lab/checker/narrow.py` ran at 147's three tenths, with seeds 1 to 3, on three cores of a busy machine at `a0d29113`. The longest waits were 9.4, 9.0 and 8.9 s.
Between faults that come 6 to 12 s apart the link often did not clear. After the last, a pause of 4 s, the waits were under 0.5 s within 10 s in all three. So no collapse outlasted its cause for long, and nothing was changed.
One run had a further spell of 5 s waits with no fault, which was falling when the run ended. Its cause is not known. The waits themselves are as bad as in 147.

## Tests

`TestAGapChargesOnlyTheTapsThatWereOnTheirWay` and `TestAnOverloadChargesFewTapsThatGetNoVerdict` in `internal/flow`. `TestAnOverloadOfGatewaysThatAreSlowToRefuseChargesFewTapsLate` is marked. It asks for at most 0.1%, where the first marked test asked for none.
`internal/gateway/window_test.go` has the real gateway with slow commits, and `TestALinkThatGatesShareClearsAfterAFault` has J23.
