# 400. How does a seed of the office's model repeat?

**This still holds.**

The model strikes the nth write or answer. One write more moved every later fault, so each run of a seed was another day, and CI met a real bug by chance ([N1370](../bugs/N1370-restored-books-called-a-debtor-good.md)).

| What differed | Now |
| --- | --- |
| Pebble writes its log on a goroutine, in as many pieces as the scheduler likes | The points are the office's own changes and syncs. The seed says which unsynced changes survive. Each opening is one point, which cuts one of Pebble's first writes |
| Only settling ran on a virtual clock, and a page had 2 s of real time | The whole day runs in one bubble |
| Names, attempts and editions come from `crypto/rand` | `cryptotest.SetGlobalRandom` |
| A gate's three tasks drew their waits from one generator that cannot be seeded | Each has its own, seeded from `crypto/rand` |

We had believed that Pebble could not run in a bubble. It can, if it is opened and closed there.

A process can live only one day at a time, since the random source is its own. So CI runs each test as four jobs. Passing a source down would have put an option for tests in the public `gate` and `client`.

The rules and their checks are unchanged. A day with one fault has over 700 points, where it had 500 to 700. `TestASeedOfTheModelRepeats` compares the steps of two runs, with their times.
After the fix of N1370, over 2,200 further seeds broke no rule.
