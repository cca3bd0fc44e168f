# N1670: her word lapsed behind other transfers

**Found by** an internal review of [N1668](N1668-a-press-outlasted-a-dead-signal.md), on real processes.

**How it showed.** With the operator frozen and eight transfers waiting, she pressed "I have not: send it" for each, and one was sent. That was new with N1668.

**Cause.** Each transfer costs a poll some ten seconds of silence. A poll went by the list as it was when it began, so her presses waited for the next, and lapsed.

**Fix.** A poll reads each transfer when its turn comes, and takes those that she has vouched for first. One whose turn has passed still waits for the next poll.

**Test.** The one that names it in `web/test/unasked.test.ts`.
