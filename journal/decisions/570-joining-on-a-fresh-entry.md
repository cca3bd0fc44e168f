# How does a member rejoin while another is dead, with no trust in any disk or clock?

**This still holds.**

## The problem

A restarted member cannot tell whether its disk is old, so it waited for every peer ([006](006-restart-rule.md)). One death and one crash then stopped a group of three ([D3](../bugs/D3-one-dead-member-and-one-restart-stop-a-group.md)).
In a group of five the crashed member stayed out, so a third fault stopped it. The farewell ([158](158-a-restart-while-a-member-is-dead.md)) covered only clean stops, rested on clocks,
could lose entries ([N1362](../bugs/N1362-two-clocks-set-back-revive-a-farewell.md)), and made every `excuse` and `vouch` wait up to 75 s.

## The rule

Groups have five members. A restarted one joins when all have answered, as before, or when a leader tells it of a **fresh entry**:
one that the leader made and committed after it was first polled by this incarnation. The member takes that entry's term, and its position as its minimum.
An idle leader makes a blank entry when it is polled a second time, so a restart that everyone answers adds nothing to the log.

No earlier incarnation can have acknowledged that entry, so a majority took it without the member. `recovery/fresh.go` says why that is enough.
The answer travels in two fields that `27ebbd79` sends as zeros and never reads, so the two releases need no agreement. Under an old leader a member simply waits for everyone.

## The options

| Option | Result |
| --- | --- |
| Keep the farewell beside it | It would still spare a group of three one clean restart, and N1362 would stay |
| A round of heartbeats in place of an entry | By reasoning only: a candidate who holds the member's forgotten vote can still win, since no voter's log has grown. Then two lead one term |
| Any committed entry, an entry that was offered to an earlier incarnation, or one that is not committed yet | The model loses an entry for each, with three members |
| The end of the leader's log as the minimum | If the leader dies with an entry that only it holds, the member votes for nobody, and no re-poll can end while one is dead |

## Evidence

The model's leaders used to write one entry each. They now write more, and count each member's acknowledgements by place.

| Search, with old and empty disks | Nothing lost, no rivals and nothing stuck in |
| --- | --- |
| Three members, 2 terms, 2 restarts, 2 fresh entries, vouches | 5,077,231 states |
| The same with no vouch, where an answer passes on nothing | 4,649,787 states |
| Four, 2 terms, 1 restart | 519,536 states |
| Five, 1 campaign, 1 restart | 9,086,346 states |
| Five, 8 restarts, 2 bad disks, 12 fresh entries | 100,000 walks, the first 10,000 beside the real rule. These look for losses and rivals only, and catch the three planted flaws by walks 86, 557 and 20,815 |
| The real rule after every series of 4 changes of membership among five machines, where any sound one may take itself for the leader | 1,716,108 polls, none of which joined without the last change |

The random histories of `internal/raft/core` play it on the real code, with changes of membership and an administrator.

Only a disk outlives a process, and nothing here reads a clock. So a machine that boots from a snapshot of all its storage is one more old disk. One that is resumed from a snapshot of its
memory makes no poll. That was never survived, and the manual now says so.

## Wrong guesses

- We planted a fourth flaw, in which the member does not take the entry's term, and the model found no loss. The majority that took the entry already refuses every earlier term. The member takes it anyway.
- The search of memberships took 463 s. It now visits one of all the pasts that differ only in the machines' names, and skips polls that repeat another. It takes 107 s of processor time, on all cores.
  The order in which peers answer goes by their names, so it tries fewer orders than it did.

## What it costs

- Two more machines in each group. What they cost in wait and in processor time has not been measured.
- With three members and one dead, a clean restart stops the group again, as a crash always did. That is now a stated limit. So is a restart while two of five are down ([571](571-a-lost-site-and-then-a-crash.md)).
- A member that joins this way waits one election timeout longer, or two in an idle group, since it asks again only so often.
- Without its tests, `internal/raft` lost 362 lines and gained 90.
