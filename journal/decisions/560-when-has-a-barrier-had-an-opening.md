# When has a barrier had an opening?

**This still holds.**

## The problem

The gate noted a passage once its line was in the pipe. With the barrier's program frozen, three riders were charged, none moved the barrier, and all were then told `already_used`.
The scanner's port was read as a pipe too: the bytes `0A 04` of a rail ticket ended the gate with status 0, and every ticket was echoed to the scanner.

## Options

| | |
| --- | --- |
| Require every barrier to answer | It ends N661, and breaks `kestrel gate \| barrier`. With no answer every ride would be refunded, which is free travel |
| Count a line once it is read | Linux tells a writer how much of a pipe or a local socket is unread. It needs no change to a barrier, and cannot end N661 |
| Take an unread line back after a few seconds | A barrier that wakes would not open for a rider who has left. But a reader that is only slow to start would lose her opening, so this is done only when the gate ends |
| Keep scans waiting while the barrier is stuck | Riders who had walked away would be charged when it woke. They wait 5 s, and are then refused |

We built the second as the default, and the first as `--acks`. One loop in `internal/device` serves both, with one invariant: no scan is charged while the barrier has a backlog.

The ID of an opening is random, and is stored with the decision. The payment's ID would have done today, but a ride on a permit will have no payment.

## What else was of these kinds

- A gate that ended with `open` unread left it for the barrier, and had not noted it: a ride and a refund. It now reads the pipe itself, so exactly one of the two gets the line.
- A barrier that had ended was found only by the write, after the charge. It is now looked for first.
- A port that was unplugged read as the end of the input, with status 0. It is now a failure.
- A scan that was cut short spoiled the next rider's line. What precedes `KR1:` is dropped.
- `replay --export /dev/stdout >>file` replaced the file. It now writes through the descriptor.

A terminal at which a person typed the command is left as it is, or she could not interrupt it. The port is not put back when the gate ends, since it would then echo.

## Limits

A reader that reads ahead into a buffer of its own, and then hangs, has taken those lines. So has the far end of a TCP connection. Only `--acks` sees further.
