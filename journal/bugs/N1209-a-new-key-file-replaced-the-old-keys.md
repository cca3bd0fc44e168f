# N1209: a new key file replaced the replicas' old keys

## How it showed

An internal review found it by reading. On real processes, replicas whose files had been replaced were never ready again after a restart.

## Cause

If `sequencer.key` was lost, `appoint --new-sequencer-key` made one with the new key alone, and that was copied over the replicas' files. They need the old key for their logs.

## Fix

Writing a replica's folder first takes back the keys that only it has. The command cannot refuse, since a lost key is a reason to appoint. For files that are copied by hand, it says to append.
That left it to a reader of the note, so each replica now keeps the keys that it has read beside the file. It cannot if that directory is read-only. Its data directory would not do, since backups would then hold the key.

## Tests

`TestAFolderKeepsAKeyThatTheAdministratorHasLost` and `TestReplicasRestartThoughAFileWithOnlyTheNewKeyWasCopiedOverTheirs`.
