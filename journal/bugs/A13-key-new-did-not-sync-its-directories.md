# `key new` did not sync the directories above a new key

## How it showed

The review of c93af6f found it.

By reading, and in a trace of its system calls. The key's file and its own directory were synced, but not the entries of the directories that had just been made for it.
A power cut soon after could lose a key whose address had been shown. No loss was seen.

## Cause

The wallet made its directories with `os.MkdirAll`, which syncs nothing. So did the lock on a node's data directory, and `init` for the chain's directory. `disk.OpenDir` synced only the last of those that it made.

## Fix

`disk.MakeDirs` syncs the parent of every directory that it creates, and all four use it. That covers the wallet's nonce counters too.

## Cost

A few syncs, the first time that a directory is used.

## Tests

`TestTheDirectoriesAboveANewKeyAreSynced`, on Linux. It cannot cut the power, so it asks the kernel which directories were opened, which only a sync does.
