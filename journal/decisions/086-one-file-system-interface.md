# 086: Pebble's file-system interface, or our own?

**This still holds.**

## The problem

A node reached its files in four ways. The Raft log had a small interface, with a disk in memory for power cuts. The follower's history and the burn log
used Pebble's `vfs`. The nullifiers had a third interface, and the archive and the receipts called `os`. Large files were slowed down in three ways:
one writer synced every 256 KiB, one rested, and the log's files had a method that did both.

## The options

| | Pebble's `vfs` | The Raft log's, extended |
| --- | --- | --- |
| Can truncate a file, as the log must after a torn write | no | yes |
| A power cut tears writes at | 4,096 bytes | 512 bytes, or 4,096 |
| A power cut can change a file's size without its data | no | yes |
| The same seed leaves the same files | no: `CrashClone` draws its random numbers in a map's order | yes |
| Packages outside the standard library that it brings to the Raft log | 60 | none that it did not have |
| Lines of ours | a wrapper for truncation, and a power cut of our own all the same | 213, and 267 for the disk in memory |

Only the second was built. The first and fourth rows rule out the other, and no measurement would change them.

## The decision

`disk.FS`, which is the log's interface with subdirectories and hints for the kernel added. `disktest.Disk` has both models of a power cut, so each test has the faults that it had.
Seeds 1 to 12 of the simulation print the same traces before and after the commit "disk: one file-system interface and one throttled writer"
(`go test ./lab/sim -run 'Seeds$' -v -seed N`).

`disk.Writer` is the one throttled writer. Its three speeds are those of the writers that it replaced. Whether fewer would do was not measured.

Pebble itself still takes a `vfs.FS`, so `txindex` hands one on, and its tests use Pebble's disk in memory. An adapter would have to supply links, locks and preallocation
that nothing of ours needs.
