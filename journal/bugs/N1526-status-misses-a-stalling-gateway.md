# N1526: `status` misses a gateway that keeps stalling

Fixed. It is what [N642](N642-status-said-healthy-in-trouble.md) left.

**Found by** the runs of [decision 164](../decisions/164-what-status-goes-by.md).

**How it shows.** One gateway of two runs for 30 ms in each 230, and `kestrel status` says `healthy`.

**Cause.** A gateway times a tap from when it reads it, and gates leave a slow one. So only gates know of the wait.

**Fix.** Every node times a timer of 50 ms, and exports `kestrel_node_stalled_ratio` once that has been 75 ms late eight times in 10 s. `status` reports a ratio above 0.3. One long pause does not count, since it is over by the time that anyone can ask.

**Test.** `TestStatusNoticesAGatewayThatKeepsStalling`.
