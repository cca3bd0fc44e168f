# N441: certify dropped a node's public names

## How it showed

An internal review of the operator's tools renewed a gateway's certificate with `kestrel certify gateway:0`, as the node advises. Whoever dialled its public name then failed the TLS handshake, and `kestrel status` said `healthy`.

## Cause

The new certificate had only the host in the cluster file and those given with `--host`.

## Fix

`certify` keeps the names of the certificate that it overwrites, and prints the names that the new one has. If the old file has been moved away there is nothing to keep, and the printed names show that.
`init --update` still goes by the topology alone.

## Cost

To drop a name, delete the old file first. The JSON output has a new field, `hosts`.

## Tests

`TestARenewedCertificateKeepsItsPublicNames`.
