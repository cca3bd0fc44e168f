# N731: After a skip to a checkpoint, the sequencer denied requests that were not yet final

`promisecheck -seed 730001` lost all the sequencer's disks. A second later `GetConfirmation` said `not_found` of two requests that were 51 blocks deep. That code means never confirmed, or final by now.

A base node's checkpoint is of a fixed block, which is final only 24 blocks later, and the machine has no record of what a checkpoint holds. It now says `unavailable` of a request that it lacks, until its final state is the chain's.
No money was at stake: whoever hears `not_found` asks a follower, which had them.

`TestARequestThatACheckpointHidesIsNotDeniedBeforeItIsFinal` has the case.
