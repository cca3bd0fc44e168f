# A13: Disks lost in turn during one poll, and what no search had looked at

## How it showed

The review of c93af6f found it.

By reading. [The model's entry](../decisions/014-restart-rule-model.md) admitted that among five members, the three holders of an entry could lose their disks in turn during one poll.
It also left out changes of membership, `excuse` and `vouch`, which is where A5 and A10 were. Both have now been run.

## Cause

A round of the poll takes time. Each holder could answer just after coming back from a backup, and catch up before the next did. So no answer showed the entry, though no more than two disks were ever bad at once.

`TestRandomHistoriesWithAnAdministrator` plays the real core with someone who enlists, adds, removes, excuses and vouches at any moment, and never says what is false. Machines die for good,
and get old or empty disks. In a second kind of history any number of disks is lost at one instant, and the group may stop but must not go on without an entry. Besides A10 and D4's excuse, it found:

1. A member with an old disk joined on the word of its old membership, all the rest of which were excused. It would then have voted in the real group with no minimum log position.
2. An emptied majority joined with no vouch if no disk reached its minimum. It then elected whoever did turn up with that log, such as a machine that had been removed.
3. A vouch for a machine outside the group never ended, and let an emptied majority go on from a stale member.
4. A group of two waited for ever after one lost disk, if its minimum had never been committed.
5. With a dead member and a new one that was still empty, a minimum that no disk held never fell, even after a vouch for the sound member.
6. A vouch lasted until its member heard of a leader. If that member was cut off first, and the others later lost their disks, they went on from it unasked.
7. A re-poll waited for a member that was only proposed, and never asked it.

Reading turned up an eighth. The term that a poll found was not saved at once, so a vouch after the next restart could let a member vote twice in a term.

## Fix

A round counts only if every peer answers it from the incarnation that gave its answer before. Each of those disks was then the same at the instant between the rounds, when only a minority was bad.
So the rule now needs no more than "a minority at any instant". Re-polls do the same.

For the list: most members must answer, whoever is excused. An emptied majority that has joined still gives no vote before a vouch. Only a member's vouch counts. One disk of two is enough for a re-poll,
and so is a vouch. A vouch counts only for the incarnations that its member had heard when it was given. A re-poll asks all whom it waits for. A term that has risen is written on joining.

## Cost

One more round if a peer restarts during a poll, and one more write at some starts. A vouch for a survivor must come after the empty members have started. No format changed, since every message named its sender's incarnation already.

Incarnations make five times the model's states. Its widest searches therefore go without them, as before, and two more searches with `-deep` have them.

## What is left

The histories found one more, [N32](N32-a-backup-revives-a-group-with-a-removed-machine.md), which has been fixed since.

## What is not covered

Membership, `excuse` and `vouch` are in the random histories, and not in the exhaustive model. The histories count a group as two until its third member has heard that it was added, so they kill nobody in that moment.
A member that a re-poll hears for the first time is believed after one answer.

## Tests

`TestThreeDisksOfFiveLostInTurnDuringOnePollLoseNothing` on the core, `TestIncarnationsAreNeededAndEnoughForDisksLostInTurn` on the model, and `TestARoundInWhichAPeerHasRestartedIsAskedAgain` on the rule.
For the list, in order: `TestItDoesNotJoinOnTheWordOfAMembershipThatIsMostlyExcused`, `TestAnEmptyMajorityThatHasJoinedStillWaitsForAVouch`, `TestAVouchForAMachineOutsideTheGroupCountsForNothing`,
`TestOneDiskOfTwoIsEnoughForARepoll`, `TestAnExcuseDoesNotLowerTheMinimumOfAMemberThatLostItsDisk`, `TestAVouchFromBeforeTheDisksWereLostCountsForNothing`,
`TestARepollAsksTheProposedMemberThatItWaitsFor` and `TestTheTermThatAPollFoundOutlivesAVouch`.
For a longer search: `go test ./internal/raft/core -run WithAnAdministrator -seeds 3000`.
