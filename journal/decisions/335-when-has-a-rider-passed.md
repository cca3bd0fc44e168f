# 335. When has a rider passed a gate whose barrier is a page?

**This still holds.**

One lost answer cost a rider two fares (G2). The gate cannot see whether an answer that it wrote has arrived. These options were reasoned about, and only the last was built.

| Option | |
| --- | --- |
| Note the passage unless the caller has hung up | It misses an answer that is lost on the way. It stays for callers that name no scan |
| Note it, and give a repeat of the named scan the same verdict | A reload loses the name, and a rider who leaves is never refunded |
| Note it when the page says that it has opened | Chosen |

The page stores what it has yet to say, and scans nothing until it has said it. For 2 s the order is kept for its scan, so that a second page cannot open meanwhile.
If a page opens and is never heard from again, the agency loses that fare, as in a power cut (N661). The journal's format is unchanged.
