# N1692: an office that could not look up a fare was healthy

An internal review of the operator's tools found it on real processes. `kestrel books` said that the office was stuck at two fares, one of them due a refund, and `kestrel status` said `healthy`.

## Cause

The report added such fares to the stuck duties by itself, and the office's fault left them out.

## Fix

Both go by one list.

## Cost

The finding lasts until a follower is listed that has the blocks, or a base node shows the fare paid, and then until the fare's next turn, up to 1,800 blocks. Nothing ends it if every copy is lost.

## Test

`TestAnOfficeIsNotHealthyWhileNobodyCanLookUpAFare`.
