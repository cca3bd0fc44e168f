# 712: How is a leader that is busy told from one that is slow?

**This still holds.**

## The problem

In a burst of 200,000 taps a second the lead moved four times in six seconds, each time for "its disk or its processor is slower than a peer's" ([690](690-where-does-a-taps-time-go.md)).
The rule compared how far the leader's machine had got with a standby's. But the leader also serves every gateway and feeds every peer, so under load it trails whoever it is.
Each member had a backoff of its own, so five members made five tries. [710](710-one-round-trip.md) would have made it worse, since far standbys now apply sooner.

A test gave whoever leads a quarter of a standby's pace, and a queue of one election timeout. The old rule held 10 elections in 40 timeouts.

## The options

- **One backoff for the group.** Every burst would still cost an election, to learn what the last one showed.
- **A higher threshold.** Gateways' windows bound the queue at about 130 ms whatever its cause, so any threshold is met by both a burst and a fault, or by neither.
- **Compare only what the role does not change.** Chosen. Every member syncs the same entries, so the leader's disk is compared with the commit index, and no longer through its machine.
  And load makes a machine's queue longer, but never stops it. So a machine counts as late only in heartbeats in which it applies nothing.

That test then had no election. Those of a slow or hung disk, a machine that stalls and a starved process pass as they were. A starved process is found by its late heartbeats, as before ([155](155-when-a-leader-gives-way.md)).

On real processes, `lab/stress leader-starved` at 10,000 a second moved the lead once by that rule, before and after. The machine was too busy for its waits to count, and after the change its load generator fell 7 s behind.
At 1,000 a second the starved leader kept the lead, with a p99 of 95 ms.

## That was not enough

It kept a leader whose processor was evenly slower than its peers', and the next run on 53 machines (e3cfe67a) had one. After a failover its machine took 3 to 4 ms for a command, where its predecessor's had taken 1.
For 30 s its commands waited 60 to 160 ms, while standbys answered their own gateways in 35 to 50. The gateways' windows shrank, and gates were paused. We had guessed that case to be rare.

Only another leader can tell such a one from a busy one, and a move of the lead costs the longest tap 30 to 160 ms. So the first option came back, in its least form:
a leader that has been two heartbeats behind for 22 election timeouts (3.5 s), while a peer has not, hands over. **One that was handed the lead does not,** until it has led on time for as long.
A burst that lasts thus moves the lead once, and a shorter one not at all, unless the machine also stands still. `TestABurstMovesTheLeadOnlyIfItLastsAndOnlyOnce` takes the place of the test above.
It has a tally of its own: on the shared one, members that were equally slow held an election.

A later run on 71 machines (026bc8b7, which lacks this rule) was worse. A burst met a leader whose machine fell 570 ms behind, and taps waited up to 10 s, mostly at the leader's own site.
Its neighbour does not answer the gateways there, since it would learn of a commit no sooner than the leader. That it would answer sooner than a *slow* leader was overlooked, and is the next thing to build.

If the successor is evenly slow too, it stays until it is six timeouts behind, or `kestrel members lead` moves it. This last rule has run only on a virtual clock.
