# 337. How does a gateway notice that the sequencer has gone back?

**This has been replaced.** A gateway no longer watches for this ([521](521-how-does-a-gateway-look-a-tap-up.md)), and an administrator declares a restore.

After a restore that nobody declares, a fare opens a second gate (B10). A gateway that stayed up has heard the lost history. These options were reasoned about, and only the last was built.

| Option | |
| --- | --- |
| Remember the highest position that was confirmed | A rebase lowers it with nothing lost, and a refusal does not raise it |
| Tell the sequencer, which records a loss | The thief of a gateway's key could void every ticket, again and again |
| Remember the leader's term and commit index, and follow no later leader whose own entries begin at or below that | Chosen |

The gateway is then not ready, and names `kestrel members restored`. It goes on once the sequencer has recorded a loss. So a restore that lost no tap stops it too: the log does not say which entries were answers.
It costs about 20 bytes in each message of a leader. It misses a restore if the gateway heard none of the lost entries, or was cut off until the restored group had grown a longer log and changed its leader.
