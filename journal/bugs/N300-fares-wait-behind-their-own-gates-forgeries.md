# N300: honest fares wait behind forgeries on their own gate's stream

This bug is open. It is what is left of C8.

## How it showed

The review of c93af6f mixed 10,000 forgeries a second into the streams of 45 busy gates, at about 30,000 fares a second. On 32 cores nobody noticed.
On 16, those gates' honest fares waited up to 50 s, and about 2,000 ended in `busy`. Other gates were hardly delayed, and no wrong answer was found. That run was not repeated after C8's fix.

## Cause

A stream that forges has no tokens, so each of its taps is checked alone and in order, at twice the cost and on half of the workers. The time that a forgery takes does not count as holding the stream up,
so a stream that is mostly forgeries is never shed, and its fares grow old in its socket.

## Fix

None has been tried. A gateway cannot tell a fare from a forgery without checking it, so some rate of forgeries will always be too much. That rate could be raised by lending idle workers to such streams.
A gate could also check signatures before it sends them. To count a forgery's time would turn the wait into `busy`, but would have a forger read faster wherever `--address-rate` is off.

## Cost

None.

## Tests

`TestAFareDoesNotGrowOldBehindForgeriesOnItsOwnStream`, in `internal/gateway`, is expected to fail.
