package bench

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	signaturesPerChunk = 1 << 15
	signaturesPerJob   = 128
	// chunksAhead makes 67 million signatures, 4 GiB, for all shards together. A workload
	// with no more rows than that costs no signing at all while the clock runs.
	chunksAhead = 2048
)

// signatures makes the signatures of a shard's rows, claims and exits aside, in row order
// and ahead of need. A private key is derived again for each row, which doubles
// the work but spares the collector millions of live objects.
type signatures struct {
	history *audit.History
	shard   shard
	chunks  chan []protocol.Signature
	ready   chan struct{} // closed once chunks is full, or all is signed
	current []protocol.Signature
}

func newSignatures(history *audit.History, shard shard) *signatures {
	return &signatures{
		history: history,
		shard:   shard,
		chunks:  make(chan []protocol.Signature, chunksAhead/shard.of),
		ready:   make(chan struct{}),
	}
}

func (s *signatures) make(ctx context.Context, run parallel.Runner) {
	defer close(s.chunks)
	h := s.history
	made := 0
	for next := 0; next < len(h.Rows); {
		var rows []int
		for ; next < len(h.Rows) && len(rows) < signaturesPerChunk; next++ {
			if h.Rows[next].Kind.Presigned() && s.shard.has(next) {
				rows = append(rows, next)
			}
		}
		chunk := make([]protocol.Signature, len(rows))
		run.Chunks(len(rows), signaturesPerJob, func(from, to int) {
			for i := from; i < to; i++ {
				chunk[i] = signedRequest(h, rows[i]).Signature
			}
		})
		if ctx.Err() != nil {
			return
		}
		select {
		case s.chunks <- chunk:
		case <-ctx.Done():
			return
		}
		made++
		if made == cap(s.chunks) {
			close(s.ready)
		}
	}
	if made < cap(s.chunks) {
		close(s.ready)
	}
}

func signedRequest(h *audit.History, row int) protocol.Request {
	return h.Sign(row, devkeys.Numbered(h.Account(h.Rows[h.Original(row)].From)))
}

func (s *signatures) awaitReady(ctx context.Context) error {
	select {
	case <-s.ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// encode returns the bytes of a row, which must be the next in order, or nil if signing was stopped.
func (s *signatures) encode(row int) []byte {
	if len(s.current) == 0 {
		s.current = <-s.chunks
		if len(s.current) == 0 {
			return nil
		}
	}
	request := s.history.Request(row)
	request.Signature = s.current[0]
	s.current = s.current[1:]
	return request.Encode(s.history.Genesis.Chain)
}
