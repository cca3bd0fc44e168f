# N326: a leader whose large packets were lost kept the lead

## How it showed

The promise check dropped one leader's packets of over 1,400 bytes, as a tunnel does whose ICMP is filtered. For all 35 s of that, no fare was confirmed, or no block was made, though two members were sound.

With the leader's uplink cut to 100 KB a second instead, fares or batches stopped for over 20 s in 5 of 6 tries, and once five confirmed payments were dropped.

## Cause

Heartbeats have a connection of their own, and still arrived, so nobody campaigned. Entries did not, so nothing was committed, and no peer could be brought level for [A3](A3-a-leader-that-could-not-work-kept-the-lead.md)'s transfer.

## Fix

A leader already falls silent when it hears no majority. Now a peer does not count either once the connection for its entries has failed twice, an election timeout or more apart,
while it was heard, lacked entries, and took none. A slow disk or a long snapshot breaks no connection, and so moves nothing. No safety rests on this.

On real processes the longest stop was then 5.7 s in five tries with large packets lost, and 13.2 s in four with the slow uplink. A link that is too slow, and yet breaks no connection, still moves no lead.

## Cost

Such a failover takes two of the transport's timeouts and an election, so seconds and not 500 ms. If every path loses large packets, the lead changes every few seconds, and nothing large is committed either way.

## Tests

`TestALeaderWhoseEntriesAloneAreLostIsReplaced`, and two more cases of `TestNoElectionWhileTheLeaderCanStillLead`, in `internal/raft/core`. `promisecheck -faults large-packets` has it on real processes.
