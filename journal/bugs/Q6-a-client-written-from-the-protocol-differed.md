# Q6: a client that was written from the protocol differed from the cluster

## How it showed

An internal review wrote a client from `docs/protocol.md` alone. It expected `declined` for a failed try that was sent again, and heard `insufficient_funds`. It read section 6 and the vectors as counting orders differently. And a reorg mined an injected batch ahead of an appointment.

## Cause

The cluster was right each time, and the text left room for another reading.

## Fix

Section 14.1 says which reason a copy of a declined try hears. Section 6 says that adding 1 to an order's number adds 32 to its nonce. Section 11 says that orphaned transactions may be mined in any order, among any others.

## Tests

None is new, since only the text changed.
