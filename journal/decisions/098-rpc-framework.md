# 098: Connect, gRPC or a protocol of our own?

**This still holds.**

*Written afterwards.* The first table was measured before there was any code, on 2027-01-04, with echo servers that were not kept. Kestrel was never built on `grpc-go`.

## The problem

The API has four kinds of caller: 9,000 gates that stay connected, web pages, people with `curl`, and other nodes. We wanted one schema and one port for them all.
Only the gates care about microseconds.

## The options

An echo at 30,000 requests a second over 9,000 connections, without TLS, on 16 cores of a shared AMD EPYC virtual machine. Medians of three short runs:

| | Server CPU µs a request | p50 ms | p99 ms | MiB |
| --- | --- | --- | --- | --- |
| Bare TCP | 59 | 0.75 | 5.0 | 56 |
| `grpc-go` 1.85, a stream, with fixed windows and 2 KB buffers | 86 | 0.70 | 11.5 | 409 |
| **Connect 1.21, a stream** | 104 | 0.77 | 8.8 | 568 |
| Connect, a call for each request | 163 | 0.54 | 91 | 471 |

The last p99 came from the client's garbage collector. The two streams differ by less than that machine's speed drifted, so the table does not rank them.

`grpc-go` speaks only gRPC, so a browser or `curl` needs a translating proxy. A protocol of our own is the cheapest, and would need a hand-written client in every language.
JSON over plain HTTP, with no schema, was not measured.

## The choice

Connect, with protobuf schemas. One `net/http` handler serves Connect, gRPC and gRPC-Web, in binary or JSON, and the Go and TypeScript clients are generated.
Whatever is signed or hashed travels as opaque bytes in [its own encoding](097-batch-encoding.md), so nothing depends on how protobuf lays out a message.

## What went wrong

It was too slow for taps. In the real gateway, with TLS, a Connect stream cost 198 µs a tap with a p99 of 39.8 ms. The same messages on a bare framed connection, read by one poll loop, cost 76 µs with a p99 of 3.9
([016](016-tap-latency.md) and [031](031-gateway-poll-loop.md), which name the commits). So the tap's path has a protocol of our own after all, and Connect remains for every other call and for gates that prefer it.

On 2027-01-05, prototypes outside Kestrel compared transports for 4,500 gates on loopback. At 50,000 requests a second, TCP with TLS cost a server 14.9 µs a request, and had a p99 of 205 ms at 1% loss.
Encrypted UDP datagrams cost 6.1 µs and had 11 ms, though their client shared one socket among all gates. `quic-go` cost 85 µs at 15,000 a second. That question is still open.
