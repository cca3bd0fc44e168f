# 336. When is the lack of a verdict an outage?

**This holds in part.** The mark and the interim answer hold. Doubt is gone ([510](510-what-does-the-sequencer-do-after-an-outage.md)).

A gate opens at risk when it gets no verdict, and a rider can choose tickets that get none (G3): one that is older than a loss of the sequencer's disks, one whose decline a rebase has undone,
and a used one that only a follower could judge. These options were reasoned about, and only the chosen ones were built.

| Option | |
| --- | --- |
| The gate asks a question of its own, and opens at risk only if that fails too | A sequencer with a full backlog, or in an overload, answers questions and confirms nobody |
| The gateway gives up on followers in time to tell the gate | It must guess the way back. With half of 400 ms, a gate over 200 ms away would still open, and a follower that needs 250 ms would never be heard |
| The gateway marks what is due to the ticket, and says so before it asks a follower | Chosen. It costs two bytes in each admit, since older gates would take a second answer for the verdict |

Our first thought was to mark every doubt. But wallets date a ride 256 blocks back, so for ten minutes after a loss every honest ticket is in doubt, and all gates would have stayed shut.
While that is so the operator is failing, and the doubt is not marked. Afterwards a phone that has had no signal, and guesses the height low, is kept out until it has one, or for up to five hours.
