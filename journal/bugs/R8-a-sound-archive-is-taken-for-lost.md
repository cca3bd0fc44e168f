# R8: a sound archive is taken for lost, or is never written

## How it showed

An internal review tried archives that were read-only, shared by other users, without the right to list, deaf to ranges, or behind a proxy that said 404. By reading, an upload to Google's storage is refused by the library.

## Cause

`cold.Directory` opens files for writing in order to read them, and makes them for their owner alone. `Bucket.get` believes a `NoSuchKey` that the library makes up for any 404, and does not check `Content-Range`. `secure` writes only after `ErrMissing`.

## Fix

- `disk.SharedDir` opens for reading alone, and makes files that all may read.
- A copy is missing only if S3's own error says so. A whole object in answer to a range is a failure that names its cause, and no damage. Reading past the unwanted bytes was considered, but would fetch up to 100 GB for one block.
- `AccessDenied` is how S3 says "no such key" to keys that may not list. It has the copy written, and is never passed on as `pruned`.
- The node sends the parts of an upload itself, so the library's special path for Google is not taken. That has run on SeaweedFS, and not at Google.

Files that an earlier release wrote keep their mode.

## Tests

`TestAProxysNotFoundIsNoLostCopy`, `TestOnlyTheStoragesOwnWordHasACopyWritten` and `TestACopyIsForAllToReadAndIsOpenedForReadingAlone`.
