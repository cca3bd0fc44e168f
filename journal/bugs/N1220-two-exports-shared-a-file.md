# N1220: two exports to one path spoilt each other

## How it showed

An internal review found it by reading. It was not shown on real processes.

## Cause

Both wrote to `NAME.tmp`, so the slower one went on writing into the file that the other had finished.

## Fix

Each output has a temporary file of its own. The cost is that one which is killed outright leaves that file behind, where the next run used to reuse it.

## Tests

`TestOfTwoOutputsAtOnceTheLastIsLeftWhole`.
