# 581: Where does the race detector pay?

**This still holds.**

CI took 26 minutes on 32 cores. The recorded costs added up to 21,400 core-seconds, of which the 366 clusters in `test` took 8,650, and the bench and the drills 1,860. All their nodes ran under the race detector.
An internal review had timed three of them at 264 core-seconds with it and 94 without.

Every cluster runs the same nodes, so the 300th adds little to what the detector sees. It now watches one small cluster for each kind of traffic and fault, which `lab/ci/basic.txt` lists,
and every test in one process but the largest cases. No test was dropped. **What is given up:** a race that only an unusual cluster provokes, such as one of the runbook's, is now found only by its effects.

The same list is `make test`, with `make quick`, so that a small machine has one command that needs only Go. `go test -short ./...` was tried for that first. It was stopped after six minutes on a loaded machine,
with the office's model, the client and the base node each over 160 s.

**What it gained is not known yet.** The first full run after it took 1,569 s, and its 2,376 jobs used 24,648 core-seconds. But the host withheld about a third of the cores throughout,
and the run also had the new simulations and models of protocol 5. The target of 15 minutes is not met. The longest job was the simulation's `TestSeeds`, at 1,179 s on the time that the others left it.
The cores in `lab/ci/costs.txt` are that run's, raised by three tenths for what the host withheld, and never below the earlier figure.
