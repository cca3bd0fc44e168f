# N464: a gate said `busy` while the sequencer was down (open)

## How it showed

The last promise check broke row 30 in one run of twelve: `promisecheck -seed 9811 -rate 1000 -duration 2m -faults all`, on a busy machine. `client.Gate` gave `busy` for 150 of the 2,576 taps that the row judged.
The first came while one replica was dead and another restarted, just after a gateway had been cut off and while a base node was paused. No other row broke, so none of those taps took effect. The run was not repeated.

## Cause

Not found. The gate itself says `busy` of a tap that it keeps back from a gateway that is far behind (`errKeptBack`), which may be the source. [F32](../../docs/audit.md#findings) looks like the same thing.

## Fix

None was tried.

## Cost

While it is open, an outage can be taken for an overload. Both codes mean "try again".

## Tests

Row 30 of `promisecheck`. There is no marked test.
