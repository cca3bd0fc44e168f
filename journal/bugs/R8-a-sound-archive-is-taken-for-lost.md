# R8: a sound archive is taken for lost, or is never written

Open. No fix has been tried.

## How it showed

An internal review tried archives that were read-only, shared by other users, without the right to list, deaf to ranges, or behind a proxy that said 404. By reading, an upload to Google's storage is refused by the library.

## Cause

`cold.Directory` opens files for writing in order to read them, and makes them for their owner alone. `Bucket.get` believes a `NoSuchKey` that the library makes up for any 404, and does not check `Content-Range`. `secure` writes only after `ErrMissing`.

## Tests

`TestAProxysNotFoundIsNoLostCopy`, marked, shows the 404.
