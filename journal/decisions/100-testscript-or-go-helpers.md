# 100: testscript or Go helpers for the command line's tests?

**This still holds.**

## The problem

Some 30 tests in `test/` run the real `kestrel` against a cluster, through about 200 lines of our own helpers: 91 to run a command and read its JSON, 54 to follow one that is still
running, and 53 to paste a document's examples into bash. `testscript`, which grew out of the Go command's own tests, looked like a replacement for all three.

## The options

We ported the two tests that suit it best, `TestKeyCommands` and `TestCommandsFromDepositToClaim`, with the same assertions. Both passed. The commit is
"test: two command-line tests as testscript scripts, to compare", and the next one removes it.

| | Go helpers | testscript |
| --- | --- | --- |
| Lines in the two tests | 52 | 78 |
| Lines of Go that they need | 91 | 123 |
| Seconds for the longer one, in one run on a busy machine | 17.5, with its cluster's start | 17.7, and 6 for its cluster's start |

The times are mostly waits for blocks, and do not tell the two apart. The scripts read well, but needed five commands of our own. testscript's `exec` tells only success from failure, and
our exit statuses 1 to 4 are part of the interface. It cannot keep an ID from one command's output for the next, or poll.

It would not have replaced the other helpers either:

- Ten of the tests act on a command's output while it runs, to reorg the chain at one step of an exit, say. testscript gives a background command's output only once it has ended.
- The tests of lying followers and gateways are Go servers that the test steers as it goes.
- The documents' examples have pipes and `$(...)`, and must run in the shell that a reader would use.

## The choice

Keep the Go helpers. With testscript there would be two harnesses, and more code than there is now.
