# N1151: a gateway reset a line that it owed answers

## How it showed

An internal review read it in the code, and a test showed it. A gate that sent a message that was too large got a reset. On a network that loses a packet, that takes the last answers with it, and the reason.

## Cause

The gateway closed the socket with input unread.

## Fix

It first discards the input, until the gate hangs up, or for 2 s. Such a connection is held for that much longer.

## Tests

`TestAGateThatSendsTooMuchHearsWhy`.
