# One forgery from a stolen gateway halts every replica

This bug is open.

## How it showed

A gateway passed on one forged payment. It was confirmed, and every replica halted 66 blocks later. No forgery became final.

## Cause

The sequencer trusts its gateways to check signatures, and learns otherwise only when its root differs from the chain's.

## Fix

None has been tried. The leader should check each batch before it posts it, and rebase past any forgery.

## Tests

These are expected to fail:

- `TestAForgeryFromAGatewayHaltsNoReplica`, in `internal/sequencer/denials_test.go`
