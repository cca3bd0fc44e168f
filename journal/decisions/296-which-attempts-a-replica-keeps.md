# 296: Which attempts should a replica keep, once their payments are final?

**This has been replaced.** A replica keeps no attempt of a final payment ([511](511-where-is-a-verdict-made.md)).

## The problem

It kept the last 22 Mi, at 20 bytes of disk each, written once, and about 19 of memory for each payment that was not final ([252](252-where-a-restart-goes.md)).
`drill years` has 10 million fares, so there a replica grew from start to end ([260](260-ageing-a-cluster.md)).
A large network gained little for that. At 100,000 a second the table outlasted finality by 100 s, and any older attempt was already read from its batch by a follower ([187](187-what-a-replica-keeps-of-a-payment.md)).

## Options

Only the last was built.

| | Against it |
| --- | --- |
| Forget each when its ticket expires, or ten minutes after finality | Flat over years, but no byte or memory is saved at a high rate |
| Keep none | A small network whose one follower is down could give no verdict on a fare of three minutes ago |
| **Keep the last 64 Ki in memory, and those that no batch holds until they expire** | Chosen |

Payments that are not final are found in the table of IDs, which always had their attempts. At the released level nothing changes, and what it kept goes a ticket's life after the level rises.

Leaning on the batches showed two cases that they cannot answer ([N970](../bugs/N970-an-attempt-that-paid-could-be-told-spent.md)).
The table also used to confirm a ticket that had paid just before it expired. So the batches are now searched for one more life after that.

## What it costs

Above 500 admits a second, a ticket that is shown again after it is final always needs a follower. At 30,000 a second it used to need none for ten more minutes.
With no follower the answer is `outcome_unknown`, never a wrong one. A gate asks again, or treats it as any other tap with no verdict, within the agency's limits.

## What it gains alone

In one run each of `BenchmarkSteadyLoad`, memory for a payment that is not final fell from 94 bytes to 75, and the bytes that a replica writes for one from 437 to 411. [299](299-bytes-disks-and-restarts.md) has the method.
