# A restore paid a lost phone's money to the wallet that it replaced

## How it showed

The review of c93af6f found it.

A rider restored her backup in a browser that had another wallet, and marked a phone as lost. The page took three seconds to load again, and the lost phone's 90.00 went to the key that had just been erased.

## Cause

The old page runs until the new one arrives. It kept its own key as the destination, but read the list of phones to empty from storage, where the restore had just put the new wallet's.

## Fix

Whoever reads or changes that list now names the destination, and the vault answers only if that is the key which it holds. The key and the list come from one read.
So an old page, in this tab or another, can neither pay the new wallet's phones to its own key, nor take one off the list, nor add one of its own to it.

## Cost

None.

## Tests

"a lost phone's money does not go to the wallet that the restore replaces", in `web/test/backup.test.ts`.
