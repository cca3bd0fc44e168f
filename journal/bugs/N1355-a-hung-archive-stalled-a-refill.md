# N1355: a hung archive stalled the refill of an emptied base node

An internal review of pruning saw such a node ready after 72 s, against 7 s with both archives sound.

A refill rests while the pruner works, so that it cannot fill the disk, and each try at a hung archive took 30 s. It now rests only if the last try did not fail. So it still waits once.
`TestARefillWaitsOnlyOnceForAnArchiveThatFails` shows it.
