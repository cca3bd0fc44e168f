# How can a member restart while another is dead?

**This has been replaced.** A restarted member joins on a fresh entry ([570](570-joining-on-a-fresh-entry.md)).

## The problem

A member cannot tell whether its disk is old, so it waited for every peer after every start ([006](006-restart-rule.md)).
With one site of three lost, one clean restart shut every gate until a person acted ([D3](../bugs/D3-one-dead-member-and-one-restart-stop-a-group.md)).

After a crash no rule can help three members. The dead one and the restarted one may have committed an entry that the third lacks, and the disk may be from before it.
The two that are left see the same in both cases. So it takes evidence from outside the disk.

## The options

An internal review tried the middle four in a small model of its own, which has no changes of membership and is not kept.

| Option | Result |
| --- | --- |
| Trust the disk | It gives up P8 |
| Commit that a silent member is excused | Built three times. Each lost final blocks, twice because a backup carried the excuse (D3) |
| Wait for most of the others, of five | One bad disk loses an entry in 19 steps: a leader that was not asked still counts the old acknowledgement |
| Wait for all but one, of four | Two bad disks in turn give two leaders, in 18 steps |
| Rejoin once the others commit a new entry | Safe in 20.5 million states, and it covers a crash. But it needs a majority without the restarted member, so it helps only a group that has not stopped |
| A farewell that never expires | Two leaders in 15 steps, if its keeper is only frozen and is excused |
| **A farewell that expires** | Chosen |

A member that stops cleanly tells one peer its term, the end of its log, its membership and the time. The peer keeps that in memory, where no backup can carry it,
and shows it to one later incarnation. If the disk matches, then to Raft the restart was a pause. `recovery/farewell.go` has the argument.

## What the prototype lacked

**A change of members passes over the keeper with no excuse.** Three of five remove the keeper, which does not hear of it. The member rejoins without asking it, commits, and comes back on the backup of its stop.
So a farewell names its membership, and counts only once the member and its recovered peers are a majority, of whom none tells of a change. That also lets five go on with two dead.

**The keeper's clock cannot expire it.** A paused process drops ticks, a suspended machine's monotonic clock stands still, and a machine resumed from a snapshot has both its clocks in the past.
The farewell may even wait in a frozen keeper's socket, and arrive looking fresh. So the member compares its own wall clock at the stop and at the start.
That clock can be set back, as by a machine that takes its time from a restored disk, so the keeper counts ticks as well. Either is enough.

**A member cannot know that it has left one,** since its disk may be old. Nor does it know its level while it polls. So every excuse and vouch waits, at both levels, unless the machines that it passes over
have answered or are not listed. The wait is counted in ticks, which a pause only lengthens. The node refuses meanwhile and the command repeats, so its check that the excused machine is gone is fresh.

**The log must equal the farewell's,** and not merely reach it. A log's end can move back when a leader overwrites it, and only equal ends show equal logs. So the write under way is finished first.

It is said after every worker has ended, so no state machine runs on under an owner that has stopped. It goes on a connection of its own, as a snapshot does, and the member waits for the reply.
The prototype's wait of four election timeouts for everyone is gone. The argument does not use it, and without it every rolling restart exercises this path.

## How long it lasts

The time for a restart is also the least outage after a death and a crash, plus a quarter. Five minutes would cover any reboot, and 15 s only a quick restart. We chose a minute by judgement, with no measurement.
A setting would be unsafe, since a run that waits less than the next believes opens the hole again. So it follows from the genesis: 30 blocks, from 10 to 60 s.

## Evidence

| Search, with old and empty disks | Result |
| --- | --- |
| Three members, 3 terms, 2 restarts, vouches | nothing lost or stuck in 9,340,104 states |
| Three, 2 terms, 3 restarts, vouches; five, 1 campaign, 1 restart | the same, in 2.45 million each |
| The real rule beside the model | the same step in 672,350 states, and in 10,000 walks of five |
| Five, 8 restarts, 2 bad disks | nothing lost in 100,000 walks |
| The real rule after every series of 4 changes of membership | no backup joins without the last, in 7.2 million polls of five machines |
| Real cores, 9 kinds of random history | nothing lost or stuck in 1,800 histories |

The model has five planted flaws: two keepers, a second use, any log, no term, and no expiry. The search of three finds each within a million states. The walks of five find each too, but the last only
at walk 95,094, so they are weak evidence by themselves.

Eleven flaws were put into the real code by hand, and a test caught each. **The older kinds of random history caught none of the three that they were tried on,** in 30 seeds:
one member seldom holds the only copy in reach. `TestRandomHistoriesOfBareMajorities` was written for that, and catches those three and two more. The other six take a scripted test or the search of memberships.

With `lab/stress -accounts 50000 -gates 500 -rate 2000 -duration 30s -site-trip 15ms`, on eight crowded cores, so roughly. Every run was `ok`.

| | Ready after the start, s | A tap's longest wait from then on, ms |
| --- | --- | --- |
| `site-d3` | 1.7, 1.3, 1.4 | 2,069, 778, 743 |
| `site-d3-base` | 1.3, 0.4, 1.4 | 432, 635, 150 |

## What it costs, and what is left

- An excuse or a vouch waits up to 75 s, and the last member to stop spends a second or two looking for a keeper.
- An entry can be lost if a frozen keeper is passed over, and then the member gets the backup of that very stop **and** a clock set back to that minute, and finds a majority with the woken keeper. Before, that member waited.
  Resuming a member from an old snapshot of its memory was never survived, since it makes no poll.
- `internal/raft` has about 300 lines more. Keeping only `regroup`, of the three ways on from lost disks, might take out as many. We did not: `vouch` is a documented command, and the only remedy
  for a crash while a member is away that does not give that member up.
