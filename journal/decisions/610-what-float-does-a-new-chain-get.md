# 610: What float does a new chain get?

**This still holds.**

Every new chain now begins on version 5, so `init` must open a float even when nobody names its size. All of a chain's money is in its genesis, and the operator can draw the float, so a default makes money for the operator.
These options were weighed on paper.

| Option | |
| --- | --- |
| Require `--float` | Every documented `init` would fail |
| Start empty | Nothing is guaranteed until somebody reads a warning |
| 42 blocks of fares at the chain's peak | It is what decision 512 asks for. But the default peak is a country's, so a town with 50,000 in its accounts would give its operator 23 million |
| **A hundredth of the accounts' money** | It grows with the network, and what it adds is bounded. 200 million accounts of 20.00 get 40 million. `init` prints the amount |

A chain whose accounts will be opened by deposit counts the base money that will open them. A development chain gets 100,000.00, since a hundredth of its named accounts would be some 30 fares.

A workload with no `float` gets an empty one, so that the money which its author locked is all that there is.

The default payee was the office's key. The example topology gives the office another `payee`, whose fares then had no guarantee, so the cluster file now carries that too.
