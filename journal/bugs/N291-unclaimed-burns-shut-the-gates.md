# N291: one rider's unclaimed burns could shut every gate

The fix for [C5](C5-a-stranger-can-fill-every-base-disk.md) caused it.

## How it showed

An internal review of that fix had one account tap 150,000 burns of 0.01, and claim none. They took 62 MB of disk, and 1,330 MB of what was spare. Blocks then took no batch, and taps got `backlog_full`.
By arithmetic, 22 million would do that to the 100 GB that is advised, in half an hour. Exits went on.

## Cause

The reserve allows for the claim of every unpaid burn, and a gate took burns for nothing and without limit.

## Fix

The sequencer gives each account an allowance, as the base chain does for forced burns: 32,768 at full speed, and then one every 16 blocks. A burn beyond it gets `quota_exceeded`,
which is a *try again* and no verdict. Only a burn that takes effect at a gate uses any, so only her own signature can, and a repeat of one that was confirmed is confirmed again.
She can always get all her money out: by one burn within 16 blocks, or by a forced burn or an exit, which this does not touch. No rule of a block has changed, and a rebase runs confirmed burns again whatever the allowance.

The burst was 4,096 at first, like the base chain's. But `soak-lanes` has each of its accounts burn 16 times a block at the gates, some 13,000 times in all. This burst lasts it 2,056 blocks, and a longer run needs more accounts.

A least amount for a burn was rejected. It must let a rider burn all that she has, and a second account can pay her a cent for each such burn. Leaving some burns out of the reserve was too, since their claims cannot be turned away.

## Cost

A vendor who pays out by burns can make 32,768 at once and 2,700 a day after that, and more through the queue. Each replica keeps 8 bytes for an account, and the snapshot has them, within format 4.
A sequencer that loses its disks starts everyone's allowance afresh.

**What it now costs to shut the gates with burns,** by arithmetic. One account has 36,864 at once, at gates and forced together, which take at most 284 MB of what is spare, and 5,400 a day.
The 22 million take 600 accounts at once, for 612.00 in fees, or 100 accounts for 34 days, or one for 11 years. Their 220,000.00 is locked up meanwhile, and anyone can end the shortage by claiming the burns for their owners.

That is not the cheapest way. As C5 says, payments at a gate still fill disks for nothing: 68 GB in eight hours at the peak rate, which nothing here changes. The operator can post burns without limit, and can shut its gates anyway.

## Tests

`TestOneAccountsUnclaimedBurnsDoNotShutTheGates` was in `internal/base`, where it posted the burns with the operator's key. It is now in `internal/sequencer`, and taps them. `TestNobodyUsesUpARidersBurnsWithCopies` is beside it.
`TestOneAccountsAllowanceOfBurnsTakesUnderAHundredthOfTheDisk`, in `internal/base`, ties that allowance to the reserve.
