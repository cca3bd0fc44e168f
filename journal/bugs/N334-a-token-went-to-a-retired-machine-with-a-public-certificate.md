# N334: a token went to a retired machine that showed a public certificate

## How it showed

An internal review of the operator's tools replaced a base node, and put a server with its public certificate at its address. `kestrel reorg` and `kestrel mine` gave that the administrator's token.

## Cause

C13's fix knew a revoked node by the name in its certificate, and a public one has none.

## Fix

Those commands also leave out the addresses that the cluster file lists only for revoked nodes. One that is given with `--base` is `forbidden`. Another name for the same host is not recognized.

## Cost

None.

## Tests

`TestNoCommandCallsARetiredMachine`, in `test`.
