# J11: a deposit seemed spendable early

## How it showed

`TestFaultsCostOnlyTime` once dated a confirmation under 10 ms before the block that made its deposit 64 deep ([incident 133](../incidents/133-review-of-sites-and-gates.md)).

## What was tried

That check compares clocks, so this try used none. On real processes, with blocks mined by hand, a payment that needs the deposit was declined at depth 63 and confirmed at 64.
The simulation requires after every command that the sequencer's clock is 64 below the tip, and held in 400 runs with faults.

It was not reproduced, and nothing has changed. A step of the wall clock is still only the likeliest cause.
