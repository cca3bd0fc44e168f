# N1276: a feed that was left kept its program running

**Found by** `web/test/package.test.ts`, whose till once did not end on a busy machine.

**Cause.** The first guess was an event lost across a follower's restart, and three trials showed none. With a garbage collection forced, the connection stayed open: Node.js 20's `fetch` then no longer heeds its signal.
That run kept no output, so this is its likely cause, and not a proved one. Giving up a silent connection rests on the same signal.

**Fix.** A stream's body is piped under the signal, which cancels it.

**Test.** `web/test/feed.test.ts`.
