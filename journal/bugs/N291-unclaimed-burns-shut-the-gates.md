# N291: one rider's unclaimed burns can shut every gate

This is open. The fix for [C5](C5-a-stranger-can-fill-every-base-disk.md) caused it, and is kept: a full disk stopped every exit, which was worse.

## How it showed

An internal review of that fix had one account tap 150,000 burns of 0.01, and claim none. They took 62 MB of disk, and 1,330 MB of what was spare. Blocks then took no batch, and taps got `backlog_full`.
By arithmetic, 22 million would do that to the 100 GB that is advised. Exits went on.

## Cause

The reserve allows for the claim of every unpaid burn, and a gate takes burns for nothing and without limit.

## Fix

None has been tried. The sequencer could give each account an allowance of burns, as the base chain does of forced ones.

## Tests

`TestOneAccountsUnclaimedBurnsDoNotShutTheGates`, in `internal/base`, is expected to fail. It posts the burns itself, so a fix in the sequencer must bring a test that taps them.
