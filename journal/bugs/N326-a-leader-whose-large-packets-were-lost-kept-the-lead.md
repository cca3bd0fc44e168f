# N326: a leader whose large packets were lost kept the lead

## How it showed

The promise check dropped one leader's packets of over 1,400 bytes, as a tunnel does whose ICMP is filtered. For all 35 s of that, no fare was confirmed, or no block was made, though two members were sound.

## Cause

Heartbeats have a connection of their own, and still arrived, so nobody campaigned. Entries did not, so nothing was committed, and no peer could be brought level for [A3](A3-a-leader-that-could-not-work-kept-the-lead.md)'s transfer.

## Fix

A leader already falls silent when it hears no majority. Now a peer does not count either once the connection for its entries has failed twice, an election timeout or more apart,
while it was heard, lacked entries, and took none. A slow disk or a long snapshot breaks no connection, and so moves nothing. No safety rests on this.

## Cost

Such a failover takes two of the transport's timeouts and an election, so seconds and not 500 ms. If every path loses large packets, the lead changes every few seconds, and nothing large is committed either way.

## Tests

`TestALeaderWhoseEntriesAloneAreLostIsReplaced`, and two more cases of `TestNoElectionWhileTheLeaderCanStillLead`, in `internal/raft/core`. `promisecheck -faults large-packets` has it on real processes.
