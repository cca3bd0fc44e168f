# N1476: a watch stalled once every base node was replaced

In an internal review's record, all three base nodes were replaced while `kestrel watch --dir` ran. It showed 135 of 242 final payments, and no error.

The commands read the cluster file once. Their clients now look at it again when a node fails, as the nodes' own do. Addresses that are given as flags still stand alone.
That was not enough for the test: a hedged call stopped looking for new nodes once it had asked all that it knew. It now looks for as long as it waits.
`TestARunningCommandFindsTheBaseNodesThatReplaceItsOwn` shows it.
