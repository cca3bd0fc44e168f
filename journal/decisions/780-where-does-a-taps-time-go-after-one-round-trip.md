# 780: Where does a tap's time go, after one round trip?

## The question for separate machines

[690](690-where-does-a-taps-time-go.md) found a needless round trip, taps that stayed at starved gateways, and a lost site that cost a second. Since then a gateway's own site answers it, gates choose the nearest site and leave a slow gateway, and snapshots are incremental.
With 100,000 gates and 100,000 taps a second, what is the wait now, what is left of it beside the limit, and what does the loss of a site or of two machines cost?

One machine cannot carry that rate with five members in each group, nor hold 200,000 lines. The layout is 690's, but the gates now stand at the three sites, and cross 15 ms to the other two.
