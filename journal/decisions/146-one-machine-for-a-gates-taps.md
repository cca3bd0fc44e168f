# 146: When does a gate send a tap again, and to which gateway?

**This has been replaced.** The gate's flow control was written afresh ([720](720-how-do-riders-pass-in-an-overload.md)).

## The problem

The gate of `a67a205` had six controllers, of which two corrected others, and read the clock in 15 places. It used one line at a time, so each doubt about a gateway was a choice between
staying and leaving, and each wrong choice had got a rule. When a site took both of a gate's lines, it went to and fro between them for 15 s. A standby that had moved never moved back. N171 and N422 had outlasted four fixes.

## The choice

A tap is idempotent, so the gate need not choose. `internal/flow` sends a copy to the next gateway when an answer is late, and takes the first verdict. [Protocol 14.2](../../docs/protocol.md#142-the-framed-connection) has its rules.
It is pure, so its tests put gates, gateways and lossy links through random histories on a simulated clock.

- **A late verdict brings a copy, and only a lost ping a dial.** While the sequencer fails over every gateway is late, and handshakes would only add to that ([036](../incidents/036-reconnect-storm.md)).
- **A copy's tag is its time of sending.** So an answer that lost the race still measures its gateway, with no record kept.
- **The order of gateways is fixed, and the lines follow from it.** So nothing drifts.
- **The window stays** ([027](../incidents/027-overload-collapse.md)), and so does the gathering of taps, which we had meant to delete ([147](147-gates-on-a-full-link.md)).

The rival is the released gate. Its last commit is the one before "client: send taps by one pure machine".

## Wrong guesses

- **That it would take 700 lines.** It takes about as many as before, 1,337, though it now also learns of gateways and sites, and tells of an outage. Some 30 more are a heap and a function that it shares with other code.
  Gates that are far away, and gateways that pass pings but no tap, need as much care in this design as in the old one.
- **That the budget could pay for every copy.** A site takes the leader with it, so copies that cannot help use up the tokens, and taps then lie on a dead line until time refills them.
  The longest wait in `site-2gw` was 3,953 ms. Now a verdict on one line frees two copies while another is silent. The next run had 258 ms, and in the simulation that alone took the worst tap from 180 ms after the election to under 100.
- **That `busy` is no sign of health.** At three times capacity the window closed though the gateways shed in good time, and two thirds of what they got was old. And 22% of riders who wait 500 ms ended as unknown, for a copy was still out.
  A prompt `busy` now opens the window, and holds copies back for 300 ms.
- **That only a preferred gateway needs a second chance.** An idle standby has no answers to clear its name with, so old trouble would have ruled it out of the next failover.
- **That a dial's limit may grow to 30 s.** The simulation found a gate that waited out such a dial long after its gateway was back. It grows to 8 s. A lookup or handshake that takes longer goes on, and the next dial takes it over.
