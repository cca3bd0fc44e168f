# 169: How does a gate with no operator know who may ride?

**This holds in part.** The bit and the pass hold. The standing now travels in pieces ([741](741-how-does-the-standing-reach-100000-gates.md)), and only to gates ([840](840-who-may-read-the-standing.md)).

**The problem.** Keys are free, so a gate that opens for any valid signature opens for everyone. In a trial, a rider who exited during an outage left both her fares unpaid.
A gate needs to know which of 30 million accounts are good, in 128 MiB, over a bus's cellular link, and must hear of an exit while the operator is down.
A phone may have had no signal for a week.

Only the last option was built. The sizes of the others are arithmetic: a Bloom filter takes 1.44 × log₂(1/p) bits a key, and no filter takes less than log₂(1/p).

| | All of it | One change | What is wrong with it |
| --- | --- | --- | --- |
| The funded keys | 960 MB | 32 bytes | It does not fit |
| A keyed Bloom filter, wrong for 1 key in 100 | 36 MB | 7 bits set, about 25 bytes | It cannot forget a key, so it needs a deny list and rebuilding. Its secret is in every gate, and whoever reads one finds a free key in 100 tries |
| The best possible filter, wrong for 1 in a million | 75 MB | | A million keys take a thief under a minute to make. Two copies, as while a new one arrives, do not fit |
| A pass that expires, and a deny list | nothing, and 4 to 32 bytes for each key that is denied | the same | It must last over a week, or the phone with no signal is refused. So the list holds everyone who has run low in a week, and at 4 bytes each it outgrows the next row at 940,000, which is 3% of riders |
| **A bit for each account, and a pass that never expires and only names the bit** | **3.75 MB** | **1 to 3 bytes** | The code grows by 68 bytes, and a wallet must have reached the office once |

An account's index never changes, so the pass is a fact and not a grant. The bit is exact: a stranger's key has no pass, and a stolen gate holds no secret that would make one.

**Deltas,** from `go test ./gate -bench AnUpdate`, with changes at random among 30 million, on a machine whose load was about 50. The bytes include the head and the signature, but not HTTP or TLS.

| Accounts that changed | Bytes | To check and apply | At 50 kbit/s |
| --- | --- | --- | --- |
| none | 141 | 0.07 ms | 0.02 s |
| 100 | 436 | 0.08 ms | 0.07 s |
| 10,000 | 19,787 | 0.41 ms | 3.2 s |
| 1,000,000 | 1,013,656 | 15 ms | 162 s |
| all of it, as for a new gate | 3,750,140 | | 600 s |

A gate asks every 10 s. If a million riders a day change their standing, which is a guess, that is 116 an update, and about 4 MB a day.
The office keeps deltas only while together they are smaller than the whole, so a bus that has been away never fetches more than 3.75 MB.
A gate appends them to its file and rewrites that after 2 MiB, since 3.75 MB every 10 s would be 32 GB of flash writes a day.

**Memory.** The largest standing that a gate takes, of 201 million accounts, and 100,000 unsettled fares hold 40,703 KiB live (`TestTheFullestGateFitsIn128MiB`).
`kestrel gate` itself, on x86-64 with the standing of 30 million, peaked at 72 MiB resident while it opened for 100,000 riders, and at 78 MiB when it started again on that journal. It has not been run on ARM.

**What it costs.** A pass is a fourth signature to check, but only when there is no verdict. The standing is public, and says of each account only whether it is good; balances are public anyway.
