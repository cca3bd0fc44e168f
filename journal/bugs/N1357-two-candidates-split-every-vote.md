# N1357: two candidates could split every vote

## How it showed

The fix of [J27](J27-jitter-caused-needless-elections.md) shifted the timing of `TestRandomHistoriesWithAnAdministrator`, and seed 27 with five members then had 14 terms and no leader. It was not seen on real processes.

## Cause

Members take turns by their rank among the members, with no randomness. One had not heard that a removal was committed, so two had the same rank, and each needed the other's vote.

## Fix

A candidate adds up to half a timeout at random before it tries again. A first election is as quick as it was.

Six hundred seeds of each kind then found a second way. A removed member with a short log asked for votes in every term, and each time three others took their turns at once.
A member that has just stood in vain no longer takes its turn early.

## Tests

That history, with its seed unchanged, and `TestAStaleCandidateDoesNotSplitEveryVote`.
