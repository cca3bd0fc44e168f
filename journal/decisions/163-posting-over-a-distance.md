# 163: How does a backlog cross a long distance?

**This still holds.**

Go's HTTP/2 server lets in 1 MiB for each round trip on a connection. The sequencer means to have 16 MiB on its way, in eight calls at once, but they shared one connection.
At 80 ms that caps posting at 13 MB/s, and 100,000 fares a second need 9.3 before any catching up.

The plan was to widen the window for the sequencer alone. That cannot be done: the window is set before the first request, and the sequencer is the other party's, so a base node knows it only by a signature on each call.
To widen it for everyone would multiply by 16 what a stranger's connection can make a node hold.

So the sequencer's client gives each of its eight calls a connection of its own. The first is the one that it always had, and the others are opened only when there is over 1 MiB to post.
A call's liveness probes share its connection, or a dead one would look alive. Base nodes are unchanged, so this works with released ones too.

| 16 MiB, in simulated time with no limit on bandwidth | Round trips |
| --- | --- |
| One connection | 17 |
| Eight | 4 |

That is `TestASequencerPostsSixteenMiBInAFewRoundTrips`. It has no TLS and no TCP, whose handshakes and slow start add some round trips on a connection that has been idle.
