# 415: Where does a time fall in a chain whose times go back?

**This still holds.**

Books need two things of a period's bound: it never moves once a statement is complete, and later times have later bounds, so that no sale is in two periods ([N1351](../bugs/N1351-statements-change-if-most-clocks-are-wrong.md)).
Only the first and the last were built.

| Rule | What goes wrong |
| --- | --- |
| The rising stretch that has the nearest block | It has neither property |
| The first block at or after the time | One block dated 2096 ends every later period |
| Pass over blocks that are ahead of the follower's clock | A follower that syncs later answers otherwise |
| Later blocks overrule earlier ones | A complete period changes again |
| **The first block at or after the time, with a probation for a leap** | See below |

A leap looks like an outage until the time comes back, so no rule can both close a period at once and recover. This one waits instead: a period that ends in a leap of over ten minutes is complete five minutes later, and in one of over a week, a day later.
If the time comes back meanwhile, the leap's blocks are passed over. The answer depends on the chain alone, and a seeded test holds it to both properties under random clocks.

**Cost.** After an outage, statements are complete that much later. If a wrong year lasts over a day, later dates get `outcome_unknown`, and only heights work.
A follower that began at a checkpoint cannot see times from before it.
