# C13: The administrator's token went to any of the party's certificates for a host

## How it showed

The review of c93af6f found it. A follower's certificate answered at a replica's address, and `kestrel members` gave it the operator's token. An address also renewed its rate of calls by hanging up,
and a gateway was held to the limit on an address's connections.

## Cause

The command checked the host, and neither the role nor the list of revoked nodes. The listener forgot an address with its last connection, and went on counting a connection that had proved to be a node's.

## Fix

`members` requires the role, and it, `reorg` and `mine` refuse a revoked certificate. The listener keeps an address's rate until that is as good as new, and stops counting a node's connection after its handshake.

An internal review of that fix found that `excuse` and `replace` then always failed while a retired node still ran: they chose it, and refused its certificate. `members` now neither believes nor tells a revoked node.
The end of `TestARetiredBaseNodeThatStillRunsStopsNobody` shows that.

It also found that `mine` and `reorg` took the token from the cluster file and not its list, if `--base` was given. They now take both (`TestMineAndReorgGiveNoTokenToARevokedNodeThatBaseNames`).

## Cost

A revoked member that still leads can no longer be told anything, and has to be stopped. An address that has made a call is remembered for up to 9 s after it hangs up, at about 150 bytes.

## Tests

`TestTheTokenGoesOnlyToTheRoleThatItWasMeantFor`, `TestNoTokenGoesToARevokedNode`, `TestAGatewayIsNotHeldToTheConnectionsOfItsAddress` and `TestHangingUpDoesNotRenewAnAddressesCalls`, all in `test`.
