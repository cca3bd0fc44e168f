# Can a lost site and then a crash be survived with no person?

**This still holds.**

## The problem

Five members stand at three sites, as 2, 2 and 1. With a site of two lost, the other three are a bare majority. If one of them crashes,
the two that run cannot commit without it, so it gets no fresh entry ([570](570-joining-on-a-fresh-entry.md)), and the dead cannot answer its poll. Gates and exits stop.

## The options

**Make long-dead members learners,** by an ordinary change of membership, and promote them when they return. To the restart rule a learner is no member,
so this is as safe as a removal, which the random histories of `internal/raft/core` already play. What matters is where the commits then are.
`TestNoThreeVotersSurviveASiteAndACrashAndStillCommitAtTwoSites` tries all 31 sets of voters, and asks the model of each whether a crashed voter joins unaided.

| Voters | Does a crashed one join? | Is each commit at two sites? |
| --- | --- | --- |
| Any set with a dead member in it, and fewer than four live ones | No | |
| The three that are left | Yes | **No:** the two at one site are a majority, and the quicker one |
| One at each site that is left | Yes | Yes, but both are needed for every commit and for every change |

So with three voters a second lost site loses confirmed payments, where today it loses none. With two, the death of either stops the group until it is regrouped by hand,
even after the first site has returned, though four sound machines may be running. We did not build either.

**Three voters, and a leader that also waits for both sites.** That is a new rule of commitment, with sites in the replicated state and in the stored membership.
While the lone member is away it can commit nothing, not even the promotion of a site that has returned. D3 records four rules of that kind, and each lost final blocks. We did not build it.

**One command.** Chosen. `kestrel members excuse SITE` excuses each member there, in every group that waits and whose token is at hand. Nobody leaves the group,
so each commit still needs all three survivors, at two sites, and the site rejoins with no second command.

## Why the command is safe, and how far

Every majority but one includes a member that has kept running and answers the poll. The one is the restarted member with the lost site.
If its disk is as it left it, it still holds what those three committed. So a loss takes both an old disk and a commit by those three alone.
An empty disk is noticed, since it and two excused ones are most of the group, which then waits for a vouch or a declared restore.

The command refuses while any node of the site answers, a gateway or a follower included, since the site may then be working with the restarted member.
It also refuses while a member elsewhere is silent. The runbook used to leave both checks to the administrator. What it cannot check is that the site is down, and not hidden from her.

## What it costs

A person is needed after each crash while a site of two is down. Five sites of one member each would need none after a site and a crash.
