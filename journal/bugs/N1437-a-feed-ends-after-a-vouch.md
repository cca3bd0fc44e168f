# N1437: a feed ended with `bad_proof` after a vouch

**Found by** an internal review of the operator's tools, in 2 runs of 4.

**How it showed.** An administrator vouched for a base disk that lacked about 50 blocks, none of them final. `kestrel watch` ended with status 1, though its followers were honest.

**Cause.** A follower had called a payment final by the old tip. By the lower one, no base node had executed it yet, which the feed took for a lie. And it gave each follower one try in its whole life.

**Fix.** After that kind of contradiction the feed asks the followers again, once a block. It gives up once the chain has grown by 64 blocks, by when an honest follower's event is final. Nothing is shown as final before a base node says so.

**Cost.** If every follower invents a position that the chain has not reached, the feed ends 64 blocks later than it did.

**Tests.** `TestAFeedOutlastsAFollowerThatWasAheadOfARestoredChain`, and `TestAFeedEndsIfWhatItsFollowerCallsFinalNeverIs` for the limit.
