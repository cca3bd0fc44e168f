# 812: The gate's test debts, and what paying them found

[789](789-a-second-reading-of-the-changed-fault-tests.md) listed tests of `internal/flow` that asked less after [720](../decisions/720-how-do-riders-pass-in-an-overload.md). All figures here are from its model, on a virtual clock.

| | What was done |
| --- | --- |
| Taps that are too early | N820's test is back as it was. An answer of `too_early` had counted as service, which made each retry free. They take turns again, and 100 of them make 10 copies in 10 s |
| Gateways of an earlier release | The model's are now today's, and every older fault test passes with its old limits. The flag stays, the other way round, for two tests: gates meet such gateways amid an upgrade |
| `busy` or `unavailable` | The twelve cases are back. The gate had believed only a ping about an outage, and now also believes a tap's `unavailable`. The five of a tap that never left hold it back by its line's window, and no longer close the line |
| `wantRecovery` | A gate may end at another first gateway only if the model's own record says that it measured that site as the nearest |
| A shared link (J23) | It has a model and a test, below |

## A link that gates share

300 gates, a queue of 60 packets, and TCP's repeats from 20 ms. This is for how many seconds after a fault began some rider waited over 500 ms.

| Room, in times the taps' packets | A gateway is lost | A stall of 0.3 s | Of 4 s | A gap of 4 s |
| --- | --- | --- | --- | --- |
| 3, as the manual asks | 0 | 0.4 | 5.2 | 5.0 |
| 1.4 | 1.1 | 8.3 | 24 | 19 |

It always clears, and the test holds it to 6 and 30 s. With too little room it is slow to, since the gates' copies add up to half again. That is not mended, and real links were not measured.

## A second reading of "look for another gateway until two have named pauses"

It mends what it says ([N960](../bugs/N960-a-starved-gateway-kept-its-gates.md)), and **brought a storm.** A gate with no standby, in an overload, whose other gateways have no room for a line, never hears a second pause. So it dialled every second: 1,789 handshakes from 80 gates in 25 s.
Now one pause is enough for up to a minute after a gateway has closed a new line, and there are at most 133. `TestInAnOverloadAGateWithNoStandbyMakesFewHandshakes` has it.

## Seen, and not mended

- A site's distance is measured only as a line opens. One that was measured in a bad moment stays far until a line to it opens again.
- One late answer lengthens a line's timeout, up to 250 ms beyond its round trip. On a lossy link, and when a site is lost, the next tap's copy then leaves too late.
