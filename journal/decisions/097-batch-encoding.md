# 097: How is a payment encoded in a batch?

**This still holds.**

*Written afterwards.* Only the chosen encoding was ever built. Its 76 bytes are [measured](../../docs/performance.md), and the other rows are counted from their fields. Compression was never tried.

## The problem

Base nodes execute every batch again and believe nobody ([002](002-re-execution-or-proofs.md)), so a batch must hold enough to rebuild each signed request and verify it.
Every base node and follower receives those bytes and keeps them for ever. They are hashed and signed, so each value must have exactly one encoding, in Go, TypeScript and Python alike.

## The options

| A fare of a few dollars | Bytes | MB/s at 30,000/s | Payments a second in blocks of 64 MiB |
| --- | --- | --- | --- |
| The signed request as it is | 187 | 5.6 | 179,000 |
| The same without its chain ID | 155 | 4.7 | 216,000 |
| Protobuf, with indexes for keys | about 84 | 2.5 | 400,000 |
| **A kind byte, five varints and the signature** | **76** | **2.3** | **440,000** |
| The same, with signatures half-aggregated | 44 | 1.3 | 760,000 |
| The same, with no signatures | 12 | 0.4 | 2,800,000 |

- **Protobuf** allows many encodings of one message, and its parsers accept them all. We would have had to specify and enforce a canonical subset.
- **A general compressor** cannot shrink the 64 bytes of signature, so it could save at most 12 of the 76. Its format would become a rule of consensus, with a limit on expansion to get right.
- **Half-aggregation** saves space and no verification time, and a payment could no longer be taken out of a batch with its own signature.
- **No signatures** is what rollups with validity proofs post. Without such a proof, the operator could spend anybody's money.

## The choice

The flat encoding of [the protocol](../../docs/protocol.md#sequencer-batch-5). Two 33-byte keys become account indexes of a few bytes each, which the [state tree](096-state-tree.md) provides anyway.
A varint must be in its shortest form. The request that a rider signs keeps a fixed layout with whole keys, so a phone need not know any index.
`go test ./protocol -run xxx -bench DecodeBatch` times the decoder.

## What it costs

A batch cannot be read or verified without the table of keys, so a reader needs the state. Signatures are 84% of the data, and 2.3 MB a second is more than Ethereum carries today.
A new field needs a new kind of operation, and so a new version of the protocol.
