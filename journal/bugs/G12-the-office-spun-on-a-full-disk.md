# G12: the office spun on a full disk

## How it showed

An internal review started the office on a full disk. It logged 23,587 errors in 5 s, and ignored SIGTERM.

## Cause

Pebble tries a flush again without end, even inside `Open`. By reading, it also panics in a write once its log has failed, which `net/http` would swallow.

## Fix

On a full, failing or damaged disk the store gives Pebble up, every call that waits for it fails, and the office ends with the reason.

## Cost

A goroutine for each write.

## Tests

`TestAFullDiskStopsTheOfficeAndLosesNothing` fills the disk at each write in turn.
