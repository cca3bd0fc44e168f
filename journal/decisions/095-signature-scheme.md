# 095: Which signature scheme, and which rule for verifying it?

**This still holds.**

*Written afterwards.* The choice was made before there was any code. The first table was measured then, on 2027-01-04, with small programs that were not kept.
No rival was built into Kestrel.

## The problem

Each payment's signature is verified by a gateway, by every base node and by every follower. It is 79% of a base node's work ([028](028-base-node-throughput.md)).
Base nodes must also agree on every verdict, whether they verify a signature alone or in a batch. RFC 8032 does not give that: it lets libraries differ on
points of small order and on encodings that are not canonical, and a hostile signer could use the difference to split the nodes.

## The options

One core of a shared AMD EPYC virtual machine, Go 1.26, a different key for each signature, medians of three short runs. That core's speed drifted by half, so a ratio under 2 is only a hint.

| | µs a signature | Cores at 30,000/s |
| --- | --- | --- |
| ECDSA on P-256, `crypto/ecdsa` | 80 to 93 | 2.4 to 2.8 |
| Ed25519, `crypto/ed25519`, which cannot batch | 67 to 71 | 2.0 to 2.1 |
| Ed25519 by ZIP-215, `ed25519consensus`, in batches | 30 to 44 | 0.9 to 1.3 |
| Ed25519 by ZIP-215, `curve25519-voi`, one at a time | 33 | 1.0 |
| **The same, in batches of 64 to 1,024** | **13 to 23** | **0.4 to 0.7** |
| The same, with one forgery in every 256 | 41 to 46 | 1.2 to 1.4 |

P-256 has one real advantage: a phone's secure hardware can hold the key. But its signatures cannot be verified in a batch as they stand.
BLS and half-aggregated Ed25519 would make a batch smaller ([097](097-batch-encoding.md)). Neither was built, and neither is in the table. Both are newer cryptography than we want under riders' money.

## The choice

Ed25519, verified by ZIP-215 with `curve25519-voi`. ZIP-215 is the rule under which single and batch verification always agree, and honest signatures from any Ed25519 library pass it.
It accepts keys of small order, for which anyone can sign, so [the protocol](../../docs/protocol.md#3-keys-and-signatures) refuses to send money to those. A key's first byte names its scheme, which leaves room for P-256.

## What it costs

A rider's key is in software. A forgery sends its whole batch back to single verification, so gateways keep their batches small.

On 2027-01-05, at commit `4096844` on a busy Zen 5, the library took 45.6 µs alone, 15.3 in batches of 256 and 12.6 in batches of 2,048.
`go test ./protocol -run xxx -bench Verify` measures it again. A prototype for the same rule that uses AVX-512 IFMA took 1.4 µs in batches of 2,048. It is not in Kestrel.
