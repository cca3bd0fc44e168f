# 551: What does the agency's log need to be?

**This holds in part.** The narrow interface and its epochs hold. The log is now pages in order ([740](740-how-does-an-office-book-a-countrys-taps.md)).

Any number of offices must serve one log and keep nothing, and a log that has been restored must be only behind. [The formula](550-can-the-books-be-one-formula.md) ignores repeats and the order of its facts.

| Option | For | Against |
| --- | --- | --- |
| A numbered log, with a cache at each office | A cache can follow it | Numbers commit out of order in PostgreSQL, or else every writer waits for one lock. Each office replays all of it |
| Tables for taps, payments and gates | People can query them | Two stores must then agree on a schema, and on every query |
| **A set of named entries, sorted by rider** | Three methods. A repeat has the same name. One rider is one range, so there is no cache | Nothing says what is new, so a standing needs entries of its own for that |

These were weighed on paper, and only the last was built. Nothing has been measured: the embedded store syncs one append at a time.

**The final chain is copied into the log.** It would be a cache, but followers prune, and a payment that nobody can show would become a debt.

**Epochs.** An office reads, decides and appends. If the log goes back in between, "the chain is read up to here" would be written over a hole. So an append names the epoch of its view, and fails in any other.
PostgreSQL's epoch follows from the server's start and the table's file. The same number is the `run` that gates are told, so they send again what a restore has lost, with no change to them.
A virtual machine that is put back with its memory keeps its epoch: restart PostgreSQL after that.

**A commit can succeed with no standby.** If its wait is cancelled, PostgreSQL reports success with a warning, and the rows are visible. A retry then inserts nothing, writes no WAL, and so waits for nobody.
`Append` takes that warning for a failure, and always writes to the WAL. `TestNoAppendIsConfirmedThatTheStandbyLacks` does both to a real pair of servers, and then promotes the standby.
