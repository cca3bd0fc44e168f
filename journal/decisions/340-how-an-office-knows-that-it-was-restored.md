# 340. How does an office know that it was restored?

**This has been replaced.** A restored log is only behind ([640](640-how-does-the-office-answer-from-the-log.md)).

A restored office gave a debtor standing again ([G1](../bugs/G1-a-restored-office-loses-taps.md)). Books cannot tell that they are a backup's, and a plain restart in an outage must go on counting rides.

| Option | |
| --- | --- |
| The administrator declares it | Not built. A snapshot that is put back declares nothing |
| Every run waits for gates, a follower and a base node | Not built. A restart in an outage would freeze the standing |
| Any caller that names an unknown edition shows it | Built first. A stranger could then freeze every gate's standing after a restart with no follower |
| An enrolled gate shows its edition, signed | Chosen |

Editions are random, and are synced before they are published, so one that the books lack came from books that are lost.
A gate with a known edition is served at once, for it has nothing newer to lose. One with an unknown edition keeps it until the office has caught up, and so do wallets and new gates once it has shown that.

A gate that is silent for 20 blocks is not waited for, or one dead gate would stop the rest. What only it knows counts when it returns, and it keeps its own standing until then ([N1162](../bugs/N1162-a-late-gate-got-the-backups-standing.md)). Refunds still wait a day for it, and so does [whatever denies a debt](390-what-restored-books-may-say.md).
