# One connection could cut off every other client of HTTP/2

## How it showed

The review of c93af6f found it.

One connection sent 370 KB, and all 50 subscribers of a base node lost theirs, again and again.

## Cause

A quota let a source with one hold evict any hold that had had its time, however large that one hold was. A connection's streams are one hold, and it can be made
as large as the quota: after a client's GOAWAY, net/http drops new streams in silence while the listener counts them, and a frame is counted by the length that it announces.

## Fix

A source counts as a newcomer only up to a sixteenth of a quota. Beyond that it takes room only from those who hold more, so the connection is itself closed.
That holds for every quota, however its holds are made to grow. A sixteenth is a base node's largest request, of its room for uploads.

## Cost

None was seen. Streams that net/http has dropped still count against their own address.

## Tests

`TestOneConnectionCannotEvictEveryOther` in `test`, and `TestOneGrowingHoldEvictsNoSmallerOnes` in `internal/rpc/fair`.
