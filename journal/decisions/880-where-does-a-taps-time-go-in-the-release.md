# 880: Where does a tap's time go in the release?

**This still holds.**

## The question for separate machines

[780](780-where-does-a-taps-time-go-after-one-round-trip.md) found that one slow leader decided the tail, that gateways took it for an overload, and that three losses of five cost over 500 ms.
Since then standbys answer the leader's site, a stall names no pause, followers wait 100 ms for a silent leader, and gateways read every tap in their sweep again.
With 100,000 gates and 100,000 taps a second, what is the wait now, in the burst too, and what does the loss of a site or of two machines cost?

One machine cannot carry that rate with five members in each group, nor hold 200,000 lines. The layout is 780's, so that the two can be compared.
