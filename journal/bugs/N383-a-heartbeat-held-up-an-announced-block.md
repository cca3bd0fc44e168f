# N383: a subscriber's heartbeat held up a block that had been announced

## How it showed

An internal review of [D13](D13-p9-and-p10-were-never-shown-at-full-size.md) timed each step of a header's way to the subscriber of `drill lockout --scale 0.4`. In 8 of some 80 blocks the subscription
noticed the new block 65 to 252 ms after its announcement. In the run before, both late headers had been made in time.

## Cause

After 500 ms with no news, a subscription asks for a read index, to be sure that there is none. A read index waits until all that is committed has been applied, and the subscription
did not look at the view meanwhile. A block's time is four heartbeats, so one often began just as a block was being made, and then waited for all the work that follows [the announcement](../decisions/073-when-to-announce-a-block.md).

## Fix

A new view ends the wait for the read index. The subscription then goes on as after any new view, so it still sends no heartbeat that it is not sure of.

## Cost

A short-lived goroutine for each heartbeat.

## Tests

`TestAHeartbeatDoesNotHoldUpAnAnnouncedBlock`, in `internal/base`.
