# 092: How should a node share a rate among addresses?

**This still holds.**

Four places bounded a total rate and shared it by address: the listener's charge for reading connections, the
web proxy's calls, and the base node's answers and its proposals. Each had paired a scheduler of one slot with a
token bucket by hand. They now share `fair.Limiter`, whose bucket is `golang.org/x/time/rate`.

The question was whether that library is enough by itself. In the test, one address keeps 100 calls waiting and another 2,
at 1,000 tokens a second for 10 simulated seconds (`go test ./internal/rpc/fair -run 'Limiter|Bucket' -v`).

| Option | The flood's tokens | The modest address's |
| --- | --- | --- |
| One bare `rate.Limiter` | 9,803 | 198 |
| `fair.Limiter`: addresses take turns at that bucket | 5,001 | 5,000 |

Thirty runs differed from these by two tokens at most. Both rivals stay in `limiter_test.go`, since the loser is one line.

A bucket for each address was not built. It bounds no total: 1,000 addresses get 1,000 times the rate. Made small enough to be
safe, it would deny an idle node's capacity to the one address that wants it.

## What is not a `fair.Limiter`, and why

- **`--address-rate`** is a cap that refuses, and not a share that waits. It is a plain `rate.Limiter` for each connected address,
  in the listener. So is the limit on one connection's empty TLS records.
- **The gateway's budget for a stream** is refilled by confirmed taps and not by time, so a token bucket with a rate cannot
  express it. It belongs to the gateway's flow control.
