# J28: replicas that were farther apart than stated never elected a leader

## How it showed

[Decision 161](../decisions/161-sites-and-distance.md) admitted it. With real processes 200 ms apart and no `round-trip`, the sequencer had no leader when `lab/stress` gave up waiting.

## Cause

Only the stated round trip lengthened the timers, and an election cannot end within a timeout that is shorter than one.

## Fix

A member slows its timers by a whole factor while the kernel's least round trip to its nearest majority is at least twice what they suit. The same run then confirmed 285 taps of 285, the slowest in 412 ms.

161 feared that members would differ, and that congestion would lengthen failovers. No safety rests on these timers. Farewells do rest on ticks, so they are counted apart, at the old rate.
Going by the farthest peer would have let one congested link slow every member, so only a member that has no near majority slows down, and it believes at most 400 ms.

## Cost

Where all links are congested from the moment that they connect, a failover takes longer. Only Linux gives the measure. `status` still asks for `round-trip`, by which gateways size their windows.

## Tests

`TestMembersThatAreFartherApartThanStatedElectALeader`.
