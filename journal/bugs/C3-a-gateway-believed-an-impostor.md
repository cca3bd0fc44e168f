# A gateway dropped TLS for an address that left the cluster file, and believed whoever answered

## How it showed

The review of c93af6f found it.

An administrator appended a replica to `cluster.json`, and then corrected its address. Every running gateway went on dialling the old address, now in
plaintext. A process with no key answered there, claimed a high term, and confirmed a fare of ten times the rider's balance.

## Cause

A node chooses the certificate to require by looking up the address that it dials, and takes an address with no role for an outsider's.
The lookup used only the newest file, but links keep their addresses for ever.

## Fix

An address that has once been handed out keeps its role for the life of the process. The same lookup could go wrong in two more ways, and both are closed:

- An address listed under a second role would have been held to the wrong one, so that a follower could pose as a sequencer. A running node ignores the second
  listing, and a starting one refuses the file with `malformed`.
- An address with no port, with a path or in another alphabet is dialled under another spelling, which has no role. It is ignored or refused in the same way.

## Cost

To move an address from one role to another, the nodes that have seen it must be restarted.

## Tests

`TestAGatewayNeverBelievesASequencerWithoutACertificate`, on real processes. In `internal/deploy`: `TestAnAddressKeepsItsFirstRole` and `TestAnAddressWhoseRoleWouldBeMissedIsRefused`.
