# N1471: a hang-up left no time for a tidy end

## How it showed

An internal review looked for more stops that leave no farewell, after S4. SIGHUP killed any command at once, and so did a second SIGTERM during its tidy end. To a group, either was a crash.

## Cause

SIGHUP was not caught. The handler was given up after the first signal, so that a second Ctrl-C need not wait, and SIGTERM shared that handler.

## Fix

SIGTERM and SIGHUP are caught for as long as the process lasts. A SIGHUP that was ignored at the start stays so, since `os/signal` would otherwise undo `nohup`.

## Cost

Only Ctrl-C, SIGQUIT or SIGKILL cuts a tidy end short.

## Tests

`TestAHangUpAndARepeatedSIGTERMLeaveTimeForATidyEnd`.
