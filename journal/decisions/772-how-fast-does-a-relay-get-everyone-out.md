# 772: How fast does one relay get everyone out?

**This still holds.**

## The problem

[663](663-how-does-a-whole-country-exit.md) timed the relay's stages alone, and never with a base node. To pay 200 million within three hours, both lanes must take 22,500 a second.
So `kestrel-lab drill exodus-relay` now runs it on a production chain with no operator, kills it half way, and reads every balance. Its first run paid all of 2.5 million riders once, at **11,000 a second,** which would take five and a half hours.

## Three causes

| | Remedy |
| --- | --- |
| Each exit is posted again once it should be 40 deep, and that counted against the block's share. While riders keep coming, half of the lane was empty | A round posts again for the places that were not used, up to six times. In a test on the real rules, with riders who come at the lane's pace, one call queued 2,624 of 4,000, and four 3,538 |
| Each of an exit's three writes first read the store, at a random key and under one lock | Writes are blind. A stored exit is its expiry, when it is due, and its signature, and of two for one key the greater counts. That is also 113 bytes where it was 196 |
| Each signature was verified alone, which was a third of the relay's time | The calls that share a sync are verified together |

**What failed.** Pebble lets a merger drop a key, which would have needed no lock at all. The unit tests passed, and the drill's relay panicked in a compaction after a minute: "compaction iterator has skip=true".
In v2.1.7 that path seems not to clear its flag when the oldest value is a plain one. So an exit that is done with is read once, in the order of the keys, and deleted under the lock that adding takes.

## Figures

On 32 quiet cores without IFMA, old and new ran in turn: `--scale 0.0625 --block-time 125ms --count 600000 --replicas 1`, whose lanes take as many a second as a country's. Every rider was paid once. The remedies were timed only together.

| | Exits a second, and as many claims | 200 million take |
| --- | --- | --- |
| e79a9956 | 17,785, 17,590, 17,526 | 3 h 40 to 3 h 42 |
| 7c315388 | **26,234, 25,147, 24,873** | **2 h 39 to 2 h 46** |

That is a small store and a small state, so it is the best case. The larger runs had one base node, on eleven cores of which eight were shared, at a load of 40 to 180. Each is one run, and in each every rider was paid exactly once.

| | Riders | Exits a second | Claims | 200 million take | The base node, at most |
| --- | --- | --- | --- | --- | --- |
| Before, `--scale 0.125 --block-time 250ms`, at a load of 70 | 2.5 million | 11,146 | 11,113 | 5 h 32 | 1.2 GiB |
| After, the same, beside tests and at a load of 140 to 180 | 2.5 million | 7,722 | 7,722 | 7 h 44 | 1.2 GiB |
| After, with a country's shares and 2 s blocks, `--count 4000000` | 4 million | 25,641 | 20,975 | **3 h 11** | 2.7 GiB |

The second run was starved, and compares with nothing. In the third, most blocks of exits were full, and the lanes allow 28,672 a second. Benchmarks had its own cores during its last claims, and 4 of 356 headers were late.
Its exits had all been queued before its claims began, where a country's would overlap.

## What is left

The drill has not run with 20 million riders, which takes 34 GB of disk and 20 minutes. Its riders share a connection and hand over 16 exits a call, so it says nothing of 29,000 TLS handshakes a second. A country would put several relays behind one name.
