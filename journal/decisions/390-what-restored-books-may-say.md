# 390. What may books say before they have heard every gate?

**This has been replaced.** A restored log is only behind ([640](640-how-does-the-office-answer-from-the-log.md)).

Restored books told a debtor that she owed nothing ([N1241](../bugs/N1241-wallets-are-told-a-backups-standing.md)), and refunded a ride ([N1158](../bugs/N1158-an-empty-office-refunds-a-ride-that-was-made.md)).
Both took the lack of a record for the lack of an event. Only the chosen options were built.

| A gate is silent | |
| --- | --- |
| Store "restored" once a gate shows it | If all are silent, or those that call were away at the backup, nothing shows it |
| Answer no wallet until every gate has called | One dead gate would deny new riders their pass after each restart, and a gate that runs once for each scan calls only after the ride |
| Every start counts, and the answer says that it cannot tell | Chosen. Nothing need be stored, so no restart can lose it |

| A gate has deleted a passage | |
| --- | --- |
| Guess from the ages of the books and the tap | Kept too, for gates that are gone. It needs two clocks, and an edition that has changed |
| Keep journals for longer | It only moves the day |
| The gate says what it has deleted | Chosen. It costs one small file, and 20 bytes for each run of the office |

With a dead gate, wallets hear `unknown` after a restart until it has been silent for a day. After a restore, no rider gains standing at a gate for that day, unless the administrator strikes the dead one off.
Books with no journal, no list of gates and no caller that names an edition are those of a new agency, and say `good`.
