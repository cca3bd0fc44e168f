# N1474: a read-only archive was healthy until the first write

An internal review remounted a marked directory read-only, and restarted its node. `status` said `healthy`, with the first write 30 days away. Nothing would have been lost.

The probe of [N1354](N1354-status-was-healthy-while-an-archive-was-empty.md) only read. It now also makes and removes an empty file, once the directory has shown its mark.
A bucket is not tried so, since a node never deletes there. `TestAReadOnlyDirectoryIsNamedBeforeTheFirstWrite` shows it.
