# 094: Which checks of the promises can be shared?

**This still holds.**

## The problem

The promises were checked in six places in Go. A check that is written several times can be weak in one of them without anybody noticing. But the places see different things, and a checker can only check what it sees.

| Where | What it sees | What it repeated |
| --- | --- | --- |
| `lab/bench/audit` | blocks, and the workload with every answer | the fullest version of all |
| `lab/sim` | blocks, and the insides of every node | P2's wait, P3's deadline and overdue entries, P5's two rules for claims |
| `lab/drill/hostile` | final blocks, and its own script | P2's wait, P3's deadline |
| `lab/scenario` | receipts and balances of a world that is cloned at each move | the same promises, but from receipts |
| `lab/drill/lockout` | headers, and how full each lane was | nothing: it alone times P9's stages against their bounds |
| `test` | answers of the public API | nothing: two sums, of a header and of the explorer's overview |

## The options

**Everybody uses the benchmark's auditor.** It needs a workload, to say which row made each request, and it executes with the real depths. The hostile drill has no workload, and most of the simulation's runs have small depths.
This was not built.

**Share what needs only blocks.** That is P1's sums in the header, P2's wait, P3's order and deadline, and P5's rules for claims. It needs one thing from its caller, which is the burn log after a final block.

## The choice

The second, as `audit.ChainChecker`. The auditor, the simulation and the hostile drill use it. The simulation lost five checks of its own and the drill two, and both now have all eight of the checker's, on every block that they read.
`TestChainCheckerAtEachBoundary` gives it forged blocks on either side of each limit.

What stays apart does so for a reason. The scenarios check receipts and deliberately read none of the bridge's totals, and their search clones a world at every move, which a checker with one fork does not allow.
The simulation's P7 and P11 look inside the sequencer. The hostile drill's books hold what its script meant to happen, and not what the chain says did.
The Python checker in `lab/checker` shares nothing with any of them, which is its purpose.
