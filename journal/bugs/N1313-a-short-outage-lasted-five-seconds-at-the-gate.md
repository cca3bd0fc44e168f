# N1313: a short outage lasted five seconds at the gate

## How it showed

An internal review of the gate found it on real processes. The sequencer was paused for 0.8 s. Two seconds after its return, the gate still opened at risk for a used ticket, and turned away a rider with no pass.

## Cause

A line that had failed a ping got the next after 4 s, and the gate looked at its lines about once a second.

## Fix

Both waits start short, and grow with the outage to what they were.

## Cost

Each outage costs a line four more pings, and a gate up to a dozen more questions.

## Tests

`TestALineThatIsCutOffIsPingedSoonAndThenSeldom` and `TestAGateSoonNoticesThatAShortOutageIsOver`.
