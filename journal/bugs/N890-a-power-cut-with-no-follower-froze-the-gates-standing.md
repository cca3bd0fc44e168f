# N890: a power cut with no follower froze the gates' standing

Since [N832](N832-a-backups-balances-replaced-the-gates-standing.md), an office that has not read the balances tells nothing to a gate whose edition it does not know. Editions are in the cache, which was never synced.
So a plain power cut could lose the one that every gate had. Until a follower answered, no gate then heard of an exit, a debt or a limit, and nobody got back her day's rides. No release did this. [An internal review](../incidents/890-a-second-reading-before-the-release.md) found it.

The cache is now synced with each edition, before any gate can have it. That is one sync every few blocks at most, and no gate's call waits for it. Its cost at a country's rates was not measured.

`TestAnExitReachesTheGatesAfterAPowerCutWithNoFollower` has it, and passes under the rule from before N832 too.
N832's limit stays for a restore, a deleted cache, and a gate that is further behind than the editions that are kept.
