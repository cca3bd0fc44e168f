# 338. Who confirms a final payment while no follower answers?

**This has been replaced.** Only followers are asked ([521](521-how-does-a-gateway-look-a-tap-up.md)).

The sequencer has forgotten it, and base nodes find a receipt only by its position (S7). These options were reasoned about, and only the last was built.

| Option | |
| --- | --- |
| The sequencer or the base nodes index every payment | That is a follower's disk on each of them, which decision 296 took away |
| A gateway remembers what it confirmed | The answer is usually lost because that gateway died |
| The gateway reads the final blocks, newest first, and asks for the receipt where it finds the signature | Chosen |

One search serves all requests, a block at a time, so a stranger who replays old payments costs base nodes one stream for each gateway. A gateway must now be able to reach them.

The time grows with the traffic since the payment. At 30,000 fares a second each minute of it is 170 MB, so only a patient sender gets the answer, such as a gate that settles. A rider who was kept out is refunded.
That was not measured. The search never denies a payment, which would take a whole day of blocks.
