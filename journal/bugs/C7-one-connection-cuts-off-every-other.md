# One connection can cut off every other client of HTTP/2

This bug is open.

## How it showed

The review of c93af6f found it.

One connection sent 370 KB, and all 50 subscribers of a base node lost theirs, again and again.

## Cause

After a client's GOAWAY, net/http drops new streams in silence, but the listener counts them. The quota then treats a source with one hold as a newcomer, however large that hold is.

## Fix

None has been tried. A connection that is counted for far more streams than it may have should be closed.

## Tests

These are expected to fail:

- `TestOneConnectionCannotEvictEveryOther`, in `test/attack_streams_test.go`
