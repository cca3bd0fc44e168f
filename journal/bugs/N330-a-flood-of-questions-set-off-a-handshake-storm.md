# N330: a flood of questions set off a handshake storm at the sequencer's leader

## How it showed

An internal review of the promises kept 4,000 calls of `GetConfirmation` open at each of two gateways, from one address and with the production limits on. That needs no key and no money.
The leader had over 3,000 sockets in place of some 60, and in three runs 28 to 1,285 of about 3,400 honest fares had no verdict in 3 s. The machine was heavily loaded.

## Cause

A gateway passed every `GetConfirmation` and `GetConfirmedAccount` to the leader, with no bound and no share by address. Once a connection's 128 streams were in use, each further
question dialled a connection of its own. The leader does not limit its own party's connections, so it did all those handshakes, and slowed, and more questions piled up.

By reading, a question about a request that was dropped as `nonce_used` went on to a follower in the same way. There it also used up the calls that the gateway's address is allowed, which the lookups for taps need.

## Fix

A replica is asked 64 questions at once, and addresses take turns. The turns are the link's, so a silent leader holds up no question to its successor. A link makes one handshake at a time.
Followers are asked 32 at once and 500 a second, in turns too. A question that has had no turn in 2 s is told `busy`.

A question that has been passed on keeps its turn until it is answered or times out, even if its caller hangs up. Otherwise a caller could start work at any rate, and fill the connection with streams that were reset.

With the same flood and seed, three times over, no replica was seen with more than 28 sockets, and all of 10,089 fares had a verdict.

The other calls that are passed on were read, and left as they are. Taps have their queues. A follower's web proxy relays 1,024 at once and 1,000 a second, shared by address.

## Cost

A gateway answers at most 64 questions in each round trip to the leader: 6,400 a second if that takes 10 ms. Questions from behind the address of a flood wait with it, and may hear `busy`.
While a leader is silent, a question may take 4 s to fail in place of 2.

## Tests

`internal/gateway/questions_test.go`.
