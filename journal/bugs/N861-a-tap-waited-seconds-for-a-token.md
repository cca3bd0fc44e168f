# N861: a tap waited seconds for a token

## How it showed

The longest waits after the loss of a site were 3 to 4.8 s, while the same gates' other taps took 40 ms. Their gates' messages were traced ([248](../decisions/248-what-a-lost-site-adds.md)).

## Causes

1. A gateway shed what was left of a failover's backlog 200 ms after the election. The gate's budget was empty by then, and after `busy` verdicts earn nothing for 4 s.
2. A tap on a lost line moved for free only after a verdict on another. If the budget had allowed no copy, there was none to come.
3. A line that had given any verdict since a tap was sent never counted as late with it. That is so whenever a verdict is on its way as a gateway dies. This one was found in the simulation.

## Fix

1. A new leader has 500 ms, and the gateway's window is open throughout. Any prompt verdict lets one tap that was shed go again.
2. A tap leaves a lost line for free, for any that is not lost.
3. Lateness counts from the tap's sending or the line's last verdict, whichever is later.

## Cost

An overload that meets a failover hears `busy` 300 ms later. In an overload, patient gates may send one more retry for each tap that was served promptly.

## Tests

`TestABacklogThatDrainsSlowlyIsNotShed` in `internal/gateway`, and the three that name this bug in `internal/flow/site_test.go`.
