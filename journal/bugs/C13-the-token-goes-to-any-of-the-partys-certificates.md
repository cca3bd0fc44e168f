# The administrator's token goes to any of the party's certificates for a host

This bug is open.

## How it showed

A follower's certificate answered at a replica's address, and `kestrel members` gave it the operator's token. An address also renewed its rate of calls by hanging up, and a gateway was held to the limit on an address's connections.

## Cause

The command checks the host and not the role. The listener forgets an address with its last connection, and goes on counting a connection that has proved to be a node's.

## Fix

None has been tried. The command should require the role and refuse revoked names, and the listener should do as SECURITY.md says.

## Tests

These are expected to fail:

- `TestTheTokenGoesOnlyToTheRoleThatItWasMeantFor`, in `test/attack_impostor_test.go`
- `TestAGatewayIsNotHeldToTheConnectionsOfItsAddress`, in `test/attack_limits_test.go`
- `TestHangingUpDoesNotRenewAnAddressesCalls`, in `test/attack_limits_test.go`
