# One address could run a base node out of memory

## How it showed

The review of c93af6f found it.

A `Submit` in gRPC-Web with a tiny message and 16 MiB of trailers held 244 MiB for a minute. A `Submit` in JSON with a bad value of 16 MiB
was refused with 70 MiB of headers, and its idle connection then kept 109 MiB. A few hundred of either pass the advised 24 GiB,
and two base nodes that die stop every exit.

## Cause

Both were memory that no limit counted. Connect parses trailers in a request's body into a map, without the codec that counts fields, and keeps
it for the call. And an error quoted its request at any length, which gRPC puts in headers, whose buffers last as long as the connection.

## Fix

In `internal/node`, so for every role and protocol:

- A request is one plain message, or for `Tap` and reflection a series of them. An envelope with any flag, or a byte after the only message, is `malformed`.
- An error's explanation is cut to 1 KiB, whether it comes from a handler, a codec or Connect itself.

Two siblings were found by reading. Unknown fields stayed with a `Submit` after its bytes had been given back to the quota, and are now discarded.
And a base node did not see envelopes if the content type had capitals, which Connect accepts, so such a message was decoded outside its caller's turn.

An internal review then found three more ways, each good for over 10 GiB from one address:

- **Connect's pooled buffers.** After a request of 4 MiB, a call that had sent nothing, or whose small answer was not read, held that request's buffer of 8 MiB.
  A base node now reads a whole request before Connect sees it, and writes an answer that does not fill its buffer after Connect has let go of that.
- **Announced trailers.** One `Trailer` field of 15 KB made net/http keep 400 KB with the stream, even with one that it refused by itself.
  The listener now counts a stream by the size of its headers, and announced trailers count as header fields.
- **Groups within groups.** 10 KB of them left a waiting call with 1 MiB of stack, which each collection only halves. All but short messages are now decoded on a stack of their own.

The first is closed at base nodes only. At followers it is a part of C6.

## Cost

A client that sends trailers in a request's body is refused. None that we know does.
A base node copies each request, and most answers, once more. A message of over 256 bytes starts a goroutine. Neither was measured.

## Tests

`TestTrailersCannotFillABaseNodesMemory` and `TestARefusalThatQuotesItsRequestCannotFillABaseNodesMemory`, on real processes: the heap grew by 1,951 and 1,303 MiB, and
now by 1 MiB. In `internal/node`: `TestARequestIsOnePlainMessage`, `TestAStreamIsPlainMessagesHoweverItIsCut`, `TestARefusalDoesNotQuoteAtLength` and `TestAnUnknownFieldIsNotKept`.
`TestACallThatWaitsHoldsNoMoreThanIsCounted` and `TestAnnouncedTrailersAreCounted`, on real processes, show the later three.
