# 006: When may a restarted Raft member trust its disk?

**This holds in part.** The poll holds. A member may also join on a fresh entry ([570](570-joining-on-a-fresh-entry.md)).

## The problem

Raft assumes that a disk remembers. Say members 1 and 2 commit an entry that 3 lacks, 1 goes
down, and 2 comes back from a backup. Now 2 and 3 are a majority, and the entry is gone: for us,
a confirmed payment or a final block. `TestWithoutTheRuleTheEntryIsLost` does exactly this.
Nothing on a disk says that it is old, so whatever we do has to happen at every start.

## The options

- **A new ID for every new disk.** It handles an empty disk, and cannot notice an old one.
- **Catch up with a leader before voting.** That leader may have been deposed, and after a power
  cut there is none.
- **Ask a majority.** The only surviving copy can be with the one member that was not asked.
- **Ask everyone.** Chosen. The price: while one member is dead, a restarted one waits, until an
  administrator excuses the dead one or vouches for the disk.

After the poll a member takes the highest term reported and counts its vote in it as spent. The
best log reported is its *floor*: it supports no candidate below that, itself included, and
reports the floor to others until its own disk has reached it.

## What it took

**Two rounds.** Member 3 answers; then it receives an entry; the leader commits that on the word
of 3 and of our earlier life, before its own disk has it; then the leader answers. No answer
shows the entry. Reporting logs that are not yet synced would catch this, but could set a floor
that a mere crash erases. So the first round only makes everyone forget our earlier life, and the
second reads the logs. It costs one more round trip.

**Tickets.** Acknowledgements from an earlier life may still be in flight. A counter of lives
would be rolled back with the disk, so lives are random, and then nobody can tell which of two is
later. Instead a member issues a new ticket whenever a peer's life changes, and hears only
messages that echo it. A life that has ended cannot learn the new one.

**Making the leader forget.** The library never lowers what it believes a follower holds. An
election would reset that, but would stall taps at every restart. We remove the peer and add it
back, in the leader's memory alone. Done naively this makes a group of four a group of three for
a moment, and commits an entry that only two hold; so a voter who never answers sits in meanwhile.

**Foundings.** Sequencer replicas that are all empty form a new group, whose log reuses the old
one's terms and indexes. A backup of the old group would then seem to match it. So the first
entry carries a random number, and members with different numbers refuse each other's answers.

## How we know

`internal/replica/core` has a scripted history for each clause. We took out ten clauses, one at a
time. Nine broke a test; the tenth, polling a member who is so far only proposed, broke none, and
has its test now.

It also plays random histories on the real core and store: messages lost, repeated and delayed
across restarts, power cuts in mid-write, old and empty disks on a minority, changes of
membership, and three to five members. In 6,000 of them, members never disagreed. With the rule
skipped, the first seed gives two leaders in one term.

Three of those 6,000 ended with no leader, through a case that we had thought too rare to mend. A leader
that removed itself had accepted more entries meanwhile. They were on its disk alone; the others
restarted and took them as their floor; and it could never lead again to deliver them. Now a
leader accepts nothing while a removal is pending, and the same seeds pass. That also stops an
entry from counting a departing member's disk as one of its copies.

## Limits

- If a member learns a floor, and the only disk that reaches it is then lost, no leader can bring it.
  That happened in 170 of the 4,000 histories with bad disks, and at first the group waited for its
  administrator. Now it does so only if most disks are empty: see [014](014-restart-rule-model.md).
- If every copy of an entry is lost before anyone has polled, nothing is left to notice.
- A backup from when the group had one member has nobody to ask, and will lead alone.

## A majority of empty disks

An independent review cut off one base node, wiped the other two, and healed the cut. The two empty
nodes polled everyone, found one log, and elected it: a hundred blocks were replaced, final ones
among them, with no warning. The rule was followed to the letter, and two lost disks of three are
more than it promises to survive. But the nodes could see that they were a majority, and so that
what was left might be any age.

We looked for a way to tell a current survivor from a stale one, such as whether its connections
had ended in resets or in silence. Any such test rests on timing, and even a survivor that was in
touch may lack the last entry. So on the base chain a majority of empty disks now waits until an
administrator vouches for the one that is left. The sequencer still goes on by itself: the base
chain corrects whatever it has forgotten, and P7 allows for the rest. A majority of *old* disks
cannot be seen from inside, and stays outside the promises.
