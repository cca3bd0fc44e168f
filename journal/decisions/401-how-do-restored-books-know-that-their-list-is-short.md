# 401. How do restored books know that their list of gates is short?

**This has been replaced.** A restored log is only behind ([640](640-how-does-the-office-answer-from-the-log.md)).

A gate that is missing from a restored `gates.csv` may hold a debt ([N1327](../bugs/N1327-a-short-list-of-gates-gives-debtors-standing.md)). Only the other gates have outlived the loss. Only the last option was built.

| Option | |
| --- | --- |
| Gates keep their earlier standing, and go back to it when a gate is listed late | The debtor rides until then, and for good if the list is a backup's |
| The agency's file has the count | A gate may replace its file by the restored office's before it has shown it |
| A new field in the standing | Gates of `8ffac259` would refuse it, and it is stored |
| The edition's name has the count | Chosen. Gates already keep and show it, and to older ones it means nothing |

That leaves 34 random bits. Books keep 20,000 editions, so one lost edition in 860,000 is taken for theirs. The editions that gates make begin otherwise, and never are.
One edition of `8ffac259` in 32,768 seems to have a count. If a gate shows such a one to restored books, they wait for a day. At first that was one in 128, and a review met it.
