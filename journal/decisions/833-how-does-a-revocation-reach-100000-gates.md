# 833: How does a revocation reach 100,000 gates?

**This still holds.**

**The problem.** A revocation is to reach 99% of connected gates in a minute, and that had been tried only with a list of one. A gate whose list differed was sent all of it, in the reply to its heartbeat.
With the most that it may hold, 10,000, a reply had 204,114 bytes and took 0.8 ms. So by arithmetic each lost phone cost 20 GB and 80 s of CPU within half a minute.
A heartbeat has 10 s, which at 50 kbit/s is 62 KB. Beyond 3,000 revocations such a gate would hear no reply again, and so no command and no time.

| Option | Against |
| --- | --- |
| Give a heartbeat longer | The office still sends 20 GB |
| The office keeps its last changes, as it does for the standing | It must store them, offices must agree on them, and a new gate still needs the whole in pieces |
| **32 shelves by fingerprint. A heartbeat has the digest of each, and a reply some that differ** | A heartbeat grows by 360 bytes once anything is revoked, which is 1.6 MB a day |

Only the last was built. It keeps no state, and a whole list comes by the same path, 8 KB at a time. The digests are of SHA-256, so that a thief cannot choose a key that leaves one as it was.

`BenchmarkAHundredThousandGates` revokes the 10,000th phone at a real control room. Its gates sign real heartbeats when theirs are due, in real time, and share 2,000 connections of TLS over the loopback.
In one run, on 11 cores of a machine with a load of 150, **99% had it after 30.9 s** and all after 35.5, for 3,692 bytes a gate. Nearly all of that is the wait for a heartbeat, of 10 to 30 s. The office did nothing else.
The old design was not run at that size. A test has a real gate take the longest list at 50 kbit/s, and then each change within a minute.
