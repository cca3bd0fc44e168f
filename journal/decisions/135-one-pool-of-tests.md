# 135: How do all the tests run in 15 minutes?

**This holds in part.** The pool holds. Most clusters now run without the race detector ([581](581-where-does-the-race-detector-pay.md)).

CI took 40 minutes on 32 cores, and used 30% of them. Its steps ran one after another, each waited for its slowest package, and each package built the program again.

`lab/ci` now builds each program once, and makes a job of every test. One pool starts the longest first, and charges each job the cores that it was last seen to use, up to 80% of the machine.
Tests that measure time take turns on eight cores of their own. A listed test with no result fails the run, and so does one that skips.

| Run | Jobs | Core-seconds | Seconds | |
| --- | --- | --- | --- | --- |
| beside other work, at a load of 700 | 1,526 | 20,229 | 1,523 | 18 failed, most of them only for want of cores |
| with the costs of only 71 jobs known, and an empty build cache | 1,633 | 18,129 | 1,189 | The last 33 jobs took 400 s, since long ones started late |
| with 544 known, beside five cores of other work | 1,764 | 17,817 | 1,072 | New tests were taken for trivial, started last, and added 160 s. They now start early |
| with that change, and a warm cache | 1,774 | 18,041 | 808 | |
| with every cost known | 1,776 | 15,601 | 710 | |

The work is about 18,000 core-seconds, half of it in `test`, whose nodes run under the race detector. So 32 cores cannot do it in under 9.5 minutes, and the order of the jobs is what is left to gain.

**A wrong guess.** The model of the restart rule first ran at the lowest priority, since no clock matters to it. Its longest search then got half a core, and took 630 s. A job that is long and has one thread must not yield.

**A crash that came once** was the Go runtime's. In a `synctest` bubble it fires a timer that is already due on the caller's thread, under one race context for the whole bubble, with no lock.
The gate set such timers, and two at once can crash the race detector. That is read from the stack and the runtime's source, and was not reproduced. The gate now waits at least a nanosecond.

**A test that the verifier outran.** `TestThreeTimesCapacityIsShed` floods a gateway until two thirds are turned away. With IFMA the gateway served 150,000 a second and shed only three fifths, so the flood ran on for 69 and 88 s, where it used to take 15.
In the second of those runs a replica reached 409 MiB, against the test's 384. In 25 s of that flood it stays at 144, and what took the rest was not traced.
The test's gateway then verified with the library, as it did when the limits were set, and they were unchanged.
An internal review found that this alone would hide the replica's memory. That was [N583](../bugs/N583-a-long-flood-took-a-replica-past-its-test.md), and since its fix the test is as it was.

**A test whose draws were two apart.** `TestADeclinedOrderThatHasBeenClosedUnpaidStopsNothing` fills a window with other devices' orders. Those in one block left gaps of one order,
which the sequencer keeps for a minute ([151](151-gaps-that-are-still-being-filled.md)), so the wallet once heard `busy` for all its 30 s. They are now a million apart, as real draws are.

**The disk's reserve** was cut for tests by a value set at link time, so the tests did not run the shipped program. It is now the flag `--disk-reserve`.

**A log that hid the failure.** A run that failed in a file of the pages' tests printed the file's passing tests, and was cut before the one that failed. Those that pass are now left out.
That failure was N750. [210](../incidents/210-the-go-tests-failed-now-and-then.md) and [214](../incidents/214-the-pages-tests-failed-now-and-then.md) have the search for others.
The first full run after it had empty caches and a slower host: 1,809 jobs, 23,368 core-seconds, and 1,062 s with the linters. It passed.
