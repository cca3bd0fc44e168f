# 541: Where do the pages keep their state?

**This still holds.**

**The problem.** Each item was written to `localStorage`, stamped with the time, and copied to IndexedDB ([N94](../bugs/N94-a-browser-that-died-forgot-a-payment.md)). Every start and every turn reconciled the two by those stamps, with tombstones for removals. A clock that was set back took part in that.

| Option | For | Against |
| --- | --- | --- |
| Both, as before | A browser with a broken IndexedDB keeps its key | Two sources of truth |
| IndexedDB, with an asynchronous `Store` | No cache | `Store` is documented as the interface of `localStorage`, and every screen reads it while it draws |
| **IndexedDB, behind a cache in memory** | One copy on the disk, and the same interface | A tab can be behind, so each turn reads again, and tabs tell each other of writes |

The upgrade of the database reconciles the old sides once, in one transaction. A tab that still runs a release cannot open the new version, and so sends nothing.

**Cost.** A browser whose IndexedDB breaks after the upgrade has no key until it works again. It says so, offers no new wallet, and links to the exit page that takes a backup. [C12](../bugs/C12-two-restored-phones-can-share-a-key.md) once judged that too high a price for erasing a key; here it buys the end of the stamps.
It is no shorter: 192 lines became 197, and 40 more read what the releases stored.

**The content policy** now allows calls to any `http:` address. It named `127.0.0.1` and `localhost`, and a policy cannot name the rest of the loopback range, so a base node at 127.0.1.2 was out of reach. Any `https:` address was allowed already, and a browser blocks other plain HTTP from a secure page.
