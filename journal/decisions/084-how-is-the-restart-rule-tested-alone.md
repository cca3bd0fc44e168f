# 084: How is the restart rule tested alone?

**This still holds.**

**The problem.** The restart rule ([006](006-restart-rule.md)) was spread over Raft's core, and ran only with the library, a store and a network around it.
Its model ([014](014-restart-rule-model.md)) was a second copy of the rule, and nothing showed that the two agreed.

## The rule as a package

`internal/raft/recovery` takes answers and returns actions, and states seven invariants at its top. The core carries the actions out.

- **It behaves as before.** We hashed every message and status of 390 random histories of 20,000 steps, on both sides of the change, and the hashes are equal.
  Besides the usual faults, 180 of them had any number of wiped disks, bootstraps, excuses and vouches. Together they ran all but one statement of the package.
- **Its own tests catch its bugs.** We changed each condition, operator and assignment in turn. Of 178 mutants that compile, the first tests caught 162, and with more tests 176.
  The last two only clear a value that is already clear, and remember a proposal twice.

## Should the search run the real rule?

- **Search the real rule in place of the model's.** Not built. The model takes parts of the rule out to show that each is needed, and the product would need switches for that.
- **Run both side by side.** Chosen. A real `recovery.Rule` stands beside each member of the model, and after every step the two must give the same answers, votes and campaigns.

They agreed at every step from 0.5 million states in the usual test (4 s), and from 4.1 million with `-deep` (38 s), on a busy 32-core machine.
Each state is reached by one history, the shortest. A wiped disk keeps the bootstrap entry there, so invariants 6 and 7 rest on the package's own tests and the core's.
