# J22: a gateway hung at its start

Four of about 75 clusters of [165](../decisions/165-what-a-fault-costs-a-rider.md) hung. In one, a gateway was alive, had logged nothing and did not listen.

**Not reproduced.** A real gateway was killed and started 857 times in a minute, on a machine with a load of about 300 on 32 cores. Each answered within 0.3 s.
That was without TLS, and in one network namespace, where those clusters had one for each node. The cause is unknown.
