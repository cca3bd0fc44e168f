# J27: jitter between nodes caused needless elections

## How it showed

[A review](../incidents/271-review-of-direct-writes-and-a-lost-site.md) had reasoned it. In the core's model, with every packet delayed by 0 to 20 ms, the lead moved three times in 320 s.

## Cause

Since [254](../decisions/254-a-leader-that-is-short-of-cores.md), followers complain of a leader whose heartbeats are overdue for a thirteenth of the time. Jitter alone does that.

## Fix

A link delays heartbeats and loses none, so the next comes early. A leader that does not run sends fewer. An early heartbeat now takes back most of what a late one added, which returns links to the older threshold of a third.

## Cost

A leader whose own link is only a little jittery keeps the lead. `lab/stress leader-starved` and `leader-loss-2` kept every promise with and without the fix, once each.
Their waits cannot be compared, since the load generator was up to 1.2 s late.

## Tests

`TestJitterCausesNoElection`, with up to 60 ms. The tests of starved leaders pass unchanged.
