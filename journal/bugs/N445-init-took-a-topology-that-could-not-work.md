# N445: init took a topology that could not work

## How it showed

An internal review of the operator's tools gave `kestrel init` a public name with a letter outside ASCII. It failed only after it had written the chain and its secrets. It also took `workers = 0`, with which no node starts.

## Cause

Names were first judged when a certificate was issued, and `workers` when a node started.

## Fix

Both are refused as `malformed` when the topology is read, before anything is written. The names are judged by issuing a trial certificate. Other settings that parse and are out of range are still refused only when the node starts.

## Cost

None.

## Tests

Two cases of `TestWhatIsUnsafeIsRefusedWithItsReason`, and `TestATopologyCannotGiveANodeNoWorkers`.
