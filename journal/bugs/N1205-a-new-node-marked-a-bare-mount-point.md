# N1205: a new node marked a bare mount point as an archive

## How it showed

An internal review of the operator's tools started a node for the first time with one volume absent. It deleted blocks of which there was one copy.

## Cause

With no mark of its own, a node took every directory for a first use.

## Fix

A node that has moved nothing takes a directory that has any node's mark or segment, or `new-archive`. On a production chain it takes no other. Looking at the other archive was not enough: beside a bucket there is no other directory. The cost is one `touch` for each new archive. A development chain still adopts directories that are all unused, and so can still be misled.

## Tests

`TestANewNodeMissesAVolumeThatItsPeersHaveUsed` and `TestAProductionNodeTakesAnEmptyDirectoryOnlyIfItIsCalledNew`.
