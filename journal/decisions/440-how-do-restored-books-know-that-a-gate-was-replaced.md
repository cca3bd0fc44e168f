# 440. How do restored books know that a gate was replaced?

**This has been replaced.** A restored log is only behind ([640](640-how-does-the-office-answer-from-the-log.md)).

The count of [401](401-how-do-restored-books-know-that-their-list-is-short.md) does not change when one gate takes another's place ([N1543](../bugs/N1543-restored-books-miss-a-replaced-gate.md)). Only the last option was built.

| Option | |
| --- | --- |
| Wait for any gate that calls and is refused | A stranger could make every restore last a day, and the new gate may be off |
| The edition has a digest of the list | It would serve empty books too. But it says only that two lists differ, which they also do once a gate is added or given up, so it cannot say when to stop waiting |
| The edition counts the gates ever enrolled | Chosen. Less a backup's own count, that is how many it lacks, up to 127 |

**Cost.** The 8 bits come from the edition's mark and its random part. One lost edition in 54,000 is now taken for one of the books' own 20,000, where it was one in 860,000.
One edition of `8ffac259` in 2,048 seems to have counts, and makes restored books wait for a day.

A gate that was enrolled after the backup, and retired again, is waited for too. A gate that is new since the restore counts for a missing one.
