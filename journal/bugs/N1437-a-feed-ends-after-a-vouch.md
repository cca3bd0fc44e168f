# N1437: a feed can end with `bad_proof` after a vouch

Open. No fix was tried.

**Found by** an internal review of the operator's tools, in 2 runs of 4.

**How it showed.** An administrator vouched for a base disk that lacked about 50 blocks, none of them final. `kestrel watch` ended with status 1, though its followers were honest.

**Likely cause.** An event from before the loss is checked against the lower tip, and `Wallet.Watch` gives each follower one try in its whole life.

**Test.** `TestAFeedOutlastsAFollowerThatWasAheadOfARestoredChain` is marked. It shows the single try with a stand-in for the follower.
