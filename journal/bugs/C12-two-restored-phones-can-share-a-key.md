# Two restored phones share a key 1 time in 20, and a locked key stays on the disk

This bug is partly fixed, and is still open.

## How it showed

The review of c93af6f found it.

Two phones that were restored before either held money drew the same number in 1,015 of 20,000 tries. After a passkey was added, a plain search of the browser's files still found the key.

## Cause

A new phone's number is drawn from 20. The key was always stored unlocked first, and the browser's log keeps what was overwritten.

## Fix

The forms that create and restore a wallet offer the lock, and then the key is encrypted before its first write. A lock that is added later still cannot erase the copy in the browser's log,
which no page can reach. It stops whoever only opens the browser, so it stays, and the page says what it does not do. To cover that case the unlocked key would have to be kept where deleting erases.

A trial in Chromium 156 stored a secret in five ways, restarted the browser, deleted it, and searched the profile. `localStorage` and an IndexedDB value still had it. An IndexedDB blob, the cache and the
origin's file system did not, since each is a file of its own. None of those was adopted. They are storage that a browser may evict, and it refused `navigator.storage.persist()` in the trial.
The key could have no copy in `localStorage`, so a full phone, or a broken IndexedDB, would leave every rider who has no lock with only her backup to exit by. That is worse than the bug.
Nor does deleting a file erase a flash disk. Eviction itself was not provoked.

Nothing has been tried for the shared key. A search must look at every number that a draw can give ([A8](A8-a-backup-could-miss-a-phone.md)), and it makes one call for each, to find the burns that pay it.
So a draw from 1,000 first needs a base node that answers for many keys' burns at once. It would also hide new phones from the search in every backup file that is already saved.

An internal review of that, in a real browser, found that a restore which was locked from the start left a lost phone's money alone until she unlocked the wallet. It now takes the first step before it locks,
and the locked page says that the move is not over ("a restore that is locked from the start", in `web/test/backup.test.ts`). A lone key can be locked from the start too.

## Cost

One more choice on two forms.

## Tests

"a wallet that is locked from the start never has its key on the disk in the clear" is in `web/test/device.test.ts`. These are expected to fail:

- "two phones that are restored before either holds money hardly ever share a key", in `web/test/backup.test.ts`
- "a wallet that is locked with a passkey does not have its key on the disk in the clear", in `web/test/device.test.ts`
