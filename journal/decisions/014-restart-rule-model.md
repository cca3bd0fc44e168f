# 014: Is the restart rule safe and live in every interleaving?

**This still holds.**

## The problem

The restart rule ([006](006-restart-rule.md)) had scripted tests and random histories. Those show
that each clause helps, but not that the clauses together are enough, and they had an escape for
liveness: if a group ended up waiting for an entry that no disk held, the test restarted it by hand.

## The model

`internal/replica/model` is Raft cut down to terms, votes and one entry for each leader, with the
rule on top. A request takes effect at one moment and its answer may be counted at any later one. A
leader may send an entry before its own disk has it. An old disk is any earlier term with any log
that existed by then. The search is breadth first, with members sorted to spare renamed copies.

It checks three things in every state: no commit contradicts an earlier one, no term has two leaders,
and with no more faults the group can elect, commit and lose nothing.

| Members | Terms | Restarts | Bad disks at a time | States | |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 3 | none | 1,936,400 | |
| 3 | 3 | 1 | 1, old or empty | 210,416 | |
| 3 | 2 | 3 | 1, old or empty | 1,203,659 | |
| 5 | 2, one campaign | 1 | 1, old or empty | 924,792 | |
| 3 | 3 | 3 | 1, old or empty | 19,807,031 | `-deep` |
| 3 | 2 | 5 | 1, old or empty | 3,732,715 | `-deep` |
| 5 | 2 | 1 | 1, old or empty | 1,586,018 | `-deep` |
| 5 | 2, one campaign | 2 | 2, empty | 5,787,736 | `-deep`, from a given opening of six steps |

A further test puts the leader of three down and gives one member an old disk. Nobody is elected in
any state that follows, and from each of them the leader's return ends the wait with nothing lost.

Each part of the rule was then taken out, and each time the search printed a lost entry:

| Without | Members | What happens |
| --- | --- | --- |
| the poll | 3 | A wiped member votes for a log that lacks the entry. |
| the highest term | 3 | A wiped member acknowledges a deposed leader. |
| the spent vote | 3 | It votes twice in a term, and both leaders commit. |
| the floor on votes | 3 | As without the poll. |
| the floor on campaigns | 3 | The wiped member is elected itself. |
| forgetting | 5 | The leader counts an acknowledgement from before the wipe, after the member has polled the others. |
| the second round | 5, two wiped | One holder is asked just before it gets the entry, and the other just after it loses it. |

## What it found

The rule as written lost nothing. But it could stop a group for ever, within the faults that we
promise to survive.

- **One lost disk.** The leader writes an entry that reaches nobody else. A follower restarts, with a
  good disk, and takes that entry as its floor. The leader's disk is lost, and it learns the same floor
  from the follower. Two of three now refuse every log that exists. We knew of this one.
- **No lost disk.** We had guessed that restarts alone were harmless, and wrote that as a test. It failed in
  12 steps: a member reports an entry, a later leader overwrites it with a shorter run of older
  entries, and that leader crashes before its own entry is on any disk.

## The options

A waiting member cannot tell "that entry was never committed" from "most disks were lost with it".

- **Wait for an administrator**, as before. It is safest when most disks are lost, which we do not
  promise to survive, and stops the service after a single one, which we do.
- **Do not pass floors on, and poll again when stuck.** Then two wipes of three lose an entry silently, even
  though a member knew of it.
- **Review the floor.** Chosen. A member below its floor that hears no leader asks everyone again, this time
  only for what is on their disks, and lowers the floor to the best of that. Any round after the first is
  as good as the second, so nothing committed is missed. If most disks are empty it lowers nothing, and waits as before.

With reviews no state in the first table is stuck. The core's own random histories had needed a restart by hand
in 170 of 4,000 runs with bad disks; that escape is gone from the test, and all 6,000 of its runs passed without it.
The price: if most disks are swapped for *old* ones while a member waits, it now goes on without the entry.

## Limits

- Five members with two bad disks did not fit from the start: we stopped that search at 7 GB.
- Bad disks are counted from the last moment when all had been made good. That is the assumption that the rule
  needs, and it is stronger than "a minority at any instant". By reasoning, not by search: among five, if all three
  holders of an entry lose their disks in turn during one member's poll, that member can miss it.
- Not modelled: changes of membership, snapshots, forming a group, `excuse` and `vouch`, and requests that arrive
  after their sender has restarted. Tickets and the leader's forgetting are one thing here. The simulation
  ([015](015-deterministic-simulation.md)) runs the real code through snapshots, foundings and late messages.

Since then the rule has been changed to need only a minority at any instant, and random histories play changes of membership, `excuse` and `vouch`:
see [A13](../bugs/A13-raft-disks-lost-in-turn-and-histories-with-an-administrator.md).
