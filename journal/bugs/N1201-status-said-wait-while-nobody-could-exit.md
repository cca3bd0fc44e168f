# N1201: `status` said "wait" while nobody could exit

## How it showed

An internal review of R4's fix started the only base node without its burns or its archives. Every exit failed, and `status` said only `degraded`.

## Cause

That fix counted a waiting base node as a way out if its reason spoke of something old. "Indexing old burns" does too.

## Fix

`status` asks such a node for a list of burns, which needs all that an exit does.

## Tests

`TestAWaitingBaseNodeThatServesNoExitIsNoWayOut`.
