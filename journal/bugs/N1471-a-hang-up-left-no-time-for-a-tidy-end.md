# N1471: a hang-up left no time for a tidy end

## How it showed

An internal review looked for more stops that leave no farewell, after S4. A second SIGTERM killed any command during its tidy end, which to a group is a crash. SIGHUP killed a gate or a wallet's command at once. Nodes ignore it, and still do.

## Cause

SIGHUP was not caught. The handler was given up after the first signal, so that a second Ctrl-C need not wait, and SIGTERM shared that handler.

## Fix

SIGTERM and SIGHUP are caught until 10 s after the first. A SIGHUP that was ignored at the start stays so, since `os/signal` would otherwise undo `nohup`.

## Cost

The first fix caught them for good. An internal review then showed that no SIGTERM ended a command that waited to open a pipe. Such a one now needs a second, 10 s later.

## Tests

`TestAHangUpAndARepeatedSIGTERMLeaveTimeForATidyEnd` and `TestSIGTERMEndsACommandThatIsStuck`.
