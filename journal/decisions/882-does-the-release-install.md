# 882: Does 1.0.0 install and run outside the checkout?

**This still holds.**

A fresh clone of `1298a529` was tagged `v1.0.0`. Only documents and the fix below came after it.

| Installed | Result |
| --- | --- |
| `make release` | Four archives, whose sums check. Only the one for Linux on amd64 was run |
| From that archive, in an empty directory | `up --demo`, a fare to finality, a reorg of 40 blocks, `replay` and an exit all worked |
| By `go install …/cmd/kestrel@v1.0.0`, with git's URL mapped to the clone | The same, and it names itself `v1.0.0` |

Each also ran the nodes of a bench with 200,000 accounts that deposits opened, 1,000 gates, and 5,000 taps a second for 10 s. Both audits were `ok`, and the p99s were 3.6 and 3.8 ms.

- **The archive's program called itself `(devel)`,** since the machine's `GOFLAGS` had `-buildvcs=false`. `make release` now overrides that.
- The first `go install` failed for want of a file. A rehearsal had put another commit at the same version and path, and Go keeps an index of each module that it takes to be unchanging. It worked at a new path. So never move the tag once it is published.
- A built program of 36 MB had been committed in the root by mistake, and `go install` would have downloaded it. It is deleted, and stays in the history.

## What the release lacks

CI takes 24 minutes, against a goal of 15. It has not passed five times running, nor on starved cores. [870](870-what-does-the-last-check-find.md) has the last check of the promises.
