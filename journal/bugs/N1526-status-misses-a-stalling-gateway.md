# N1526: `status` misses a gateway that keeps stalling

Open. It is what [N642](N642-status-said-healthy-in-trouble.md) left, and no fix was built.

**Found by** the runs of [decision 164](../decisions/164-what-status-goes-by.md).

**How it shows.** One gateway of two runs for 30 ms in each 230, and `kestrel status` says `healthy`.

**Cause.** A gateway times a tap from when it reads it, and gates leave a slow one. So only gates know of the wait. A gateway would have to export how long it has not run.

**Test.** `TestStatusNoticesAGatewayThatKeepsStalling` is marked.
