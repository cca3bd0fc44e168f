# 830: How do the default limits carry a week?

**This still holds.**

**The problem.** A key could have 8 unsettled rides, 3 of them at one gate, and a gate 25,000. With no operator nothing settles, so a commuter was kept out on the fourth morning at the latest.
The month's model asked that nobody be kept out only with both key limits at 105, on even seeds ([798](798-what-does-a-correction-give.md)).

The bounds are arithmetic, for one shared key at one gate that reaches nobody. Only the last was built.

| Option | In 12 hours | In a week | Against |
| --- | --- | --- | --- |
| As it was | 3 | 3 | It keeps commuters out |
| Higher defaults | 21 | 21 | A minute's outage costs as much as a week's, and a permit gives 21 rides an hour |
| The limit grows with the outage's age | 3 | 21 | A new key gets all 21 on the last day. One held fare makes a gate's outage old |
| It grows with the age of her oldest unsettled ride, as 798 sketched | 3 | 21 | A key that always has one counting, as a permit can, keeps the higher limit. It needs a new term in the signed file |
| A ride counts until its ticket expires | 3 | About 230 | She chooses the expiry, and in an outage two hours will do |
| **A ride counts for 22 hours** | 3 | 24 | Chosen |

Nothing that is signed or in a journal changes, and the settings keep their names. At 24 hours, a rider with three rides a day would be refused whenever she came a minute earlier than the day before.
The office looks at a rider with an open fare once an hour, which uses one of the two spare hours.

**Her balance must still cover every unsettled ride,** of any age. So a cheat whose gates reach the office must hold 64 fares for the week to get 64 rides. An honest rider needs a week of entry charges, since no change comes back meanwhile.
Her tickets do not become debts during the outage, because they expire by the batch clock, which stands still. They do when it ends.

## Whose day

A record has the time by which its code was fresh, and three riders can agree on a false one at a gate that is out of touch ([561](561-whose-clock-does-a-ride-code-go-by.md)). Counted from that, a code dated two days back would never count.
So a running gate counts from its own time. As first built, a replay went by the opening's record, which seemed to cost only a day's rides for each restart of a cheated gate.
An internal review ran a gate once for each scan, after its clock had been three days slow and was put right. Its stored difference made every ride old at once, and one key got six of six. A replay now also takes the time of the passage, which is the gate's own.
A gate that starts in 1970 and hears nobody has no days, and keeps the old bound. One whose clock stops each night has longer days.

## A busy gate

Seven times 25,000 fares would double a gate's memory, and 100,000 with the largest standing already take 47 of the 48 MiB that may be live. So 100,000 stays as a cap of any age: 14,000 a day, where 500 million rides at 100,000 gates are 5,000.
A time in seconds took the fullest gate to 49,548 KiB, and failed its test. With minutes, and a shorter height beside them, it takes 47,923. Settling them all takes 5.6 hours.

**The week's end had a fault, found by reading.** Fares were sent oldest first, and those near their expiry yielded to no live tap, which included all that had expired.
So 100,000 gates would have sent 500,000 dead tickets a second for hours, however slow the operator, with the fares that could still be paid behind them. Expired ones now come last, and yield. One gate's test failed on both counts before; no fleet was run.

## Tests

The month now runs on the defaults, and on odd seeds its silent bus loses the operator too. Its seventh promise names each cause, and takes only that cause's code:
no pass, the day's rides at that gate by the model's own count, or a debt or the day's rides when that gate last heard the office. The old excuse took any refusal from a rider who had owed ([789](../incidents/789-a-second-reading-of-the-changed-fault-tests.md)).
In eight months, 8 to 15 rides opened at risk on the seventh day. Each had 7 to 12 refusals for a fourth traveller in a day at one gate, counting companions and entries on a permit.

Twelve more seeds of the month whose log loses days passed. Five planted faults were each caught, two of them by the month.

The week is on a virtual clock everywhere. No real process has waited 22 hours.
