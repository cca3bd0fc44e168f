# How does a page find another device's transfer?

**This has been replaced.** Base money never pays a bill, so the pages search for none ([540](540-what-the-pages-stopped-guessing.md)).

A printed code has no order, so only a search shows that she has paid it in base money ([N1365](../bugs/N1365-a-paid-code-that-still-waits.md)). No node has an index of transfers.

| Option | |
| --- | --- |
| Watch her base balance | Not built. Money that comes in hides money that goes out, and her own top-up lowers it too |
| Have base nodes list an account's base window | Not built. It shows that something was sent, and not to whom |
| An index of transfers by key | Not built. It is a new store on every base node |
| Read the blocks, within a bound | Chosen |

A block is 5 MB at the peak, so `client/audit.ts` gives up at the first that does not come in one piece, and after 2 MiB or 2,048 blocks. Giving up is "cannot tell", and the page then asks her.
So a small chain gets the answer, and a busy one costs a phone one piece of 256 KiB and a tick.
