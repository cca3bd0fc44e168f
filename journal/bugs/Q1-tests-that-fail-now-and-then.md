# Q1: tests that fail now and then

Open. It has no marked test, since nothing is known that makes it fail on sound cores.

## How it showed

`TestExitIsAnsweredBeforeAnEarlierFlood`, in `lab/bench`, failed in one full run of `8ffac259` beside other work. An internal review saw that in the run's log, and did not keep the message.

## What has been tried

The test was run 30 times under the race detector, on starved cores.

| | Passed | Failed |
| --- | --- | --- |
| Alone on one core | 12 | 0 |
| Six at once on two cores | 9 | 9 |

In the failures that were read, the cluster was not ready in time, or made no block for a minute. The test's own assertion never failed.
So starvation is the likely cause, and is not proved. The assertion does compare two times on the wall clock, with a margin of 50 blocks of 20 ms.

The other tests that are known to be unsteady are in incidents 210, 214, 271 and 275. They have not been looked at again.
