# Two restored phones share a key 1 time in 20, and a locked key stays on the disk

This bug is open.

## How it showed

Two phones that were restored before either held money drew the same number in 1,015 of 20,000 tries. After a passkey was added, a plain search of the browser's files still found the key.

## Cause

A new phone's number is drawn from 20. The key is always stored unlocked first, and the browser's log keeps what was overwritten.

## Fix

None has been tried. The draw should be far wider, within the rule of [A8](A8-a-backup-could-miss-a-phone.md), and the lock should be offered before the first write.

## Tests

These are expected to fail:

- "two phones that are restored before either holds money hardly ever share a key", in `web/test/backup.test.ts`
- "a wallet that is locked with a passkey does not have its key on the disk in the clear", in `web/test/device.test.ts`
