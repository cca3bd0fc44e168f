# 096: Which tree commits to the accounts?

**This still holds.**

*Written afterwards.* The choice was made before there was any code. The figures were measured then, on 2027-01-04, with small programs that were not kept.
Only the chosen tree was ever built, so the case against the others is arithmetic.

## The problem

Every header carries a root over 4 million accounts. A block comes every 2 s and changes some 60,000 of them, or 600,000 at ten times the peak.
A phone must be able to check a proof of its balance, and a reorg needs a cheap clone of the state ([007](007-clones-or-undo-log.md)).

## The options

| | Hashes from a leaf to the root | Proves that a key has no account | Built |
| --- | --- | --- | --- |
| **A dense binary tree, by account index** | 22 | no | yes |
| A sparse Merkle tree, by key | 256, or about 22 if empty runs are skipped | yes | no |
| A Merkle Patricia trie in a key-value store, as in Ethereum | about 6, each over up to 16 children | yes | no |

A tree by key has pointers, and must find each account by its key. A dense tree is an array for each level. On 16 cores of a shared AMD EPYC virtual machine, with 4 million accounts, medians of three short runs:

| | |
| --- | --- |
| One transfer, with accounts found by index, and by key | 48 ns, and 427 ns |
| A dense SHA-256 tree with 60,000 changed leaves, on 1 core and on 8 | 93 ms, and 14 ms |
| The same with 600,000 | 439 ms, and 67 ms |
| Memory for the tree, the accounts and the map of keys | 513, 244 and 320 MiB |
| Pebble, inserting random 32-byte keys | 155,000 to 270,000 a second, and still falling |

The last row ruled out a tree on disk: a payment changes at least one leaf and several nodes above it, and the aim was 300,000 payments a second.

## The choice

A dense tree in memory. An account gets the next index when it is opened, and keeps it. The tree has the shape and the audit paths of RFC 6962, so the burn log uses the same one.
The hash is SHA-256, which processors accelerate and every browser has. A hash that suits a circuit would matter only with validity proofs ([002](002-re-execution-or-proofs.md)).
Indexes also make a batch small ([097](097-batch-encoding.md)).

## What it costs

- The tree cannot prove that a key has no account. A rider who is told so can only ask a base node.
- Accounts are never removed, and all are in memory, which is why opening one has a fee. [029](029-forty-million-accounts.md) later halved the tree by not storing its leaves' hashes.
- A path can fit another index in a tree of another size, so a verifier must take the size from the header as well as the root.

In a whole cluster at 300,000 payments a second, the tree was later 13% of a base node's work ([028](028-base-node-throughput.md)).
