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
	// chunksAhead makes 67 million rows, 8 GiB, for all shards together. A workload
	// with no more rows than that costs no signing at all while the clock runs.
	chunksAhead = 2048
)

// rowSignatures is what a row needs signed. Only an admit or readmit has a payer's proof.
type rowSignatures struct {
	request, payerProof protocol.Signature
}

// signatures makes the signatures of a shard's rows, claims and exits aside, in row order
// and ahead of need. A private key is derived again for each row, which doubles
// the work but spares the collector millions of live objects.
type signatures struct {
	history *audit.History
	shard   shard
	chunks  chan []rowSignatures
	ready   chan struct{} // closed once chunks is full, or all is signed
	current []rowSignatures
}

func newSignatures(history *audit.History, shard shard) *signatures {
	return &signatures{
		history: history,
		shard:   shard,
		chunks:  make(chan []rowSignatures, chunksAhead/shard.of),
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
		chunk := make([]rowSignatures, len(rows))
		run.Chunks(len(rows), signaturesPerJob, func(from, to int) {
			for i := from; i < to; i++ {
				chunk[i] = signRow(h, rows[i])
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

func signRow(h *audit.History, row int) rowSignatures {
	signer := signerOf(h, row)
	request := h.Sign(row, signer)
	signed := rowSignatures{request: request.Signature}
	if h.Rows[row].Kind.Admits() {
		signed.payerProof = protocol.NewTicket(h.Genesis.Chain, signer, &request).PayerProof
	}
	return signed
}

func signedRequest(h *audit.History, row int) protocol.Request { return h.Sign(row, signerOf(h, row)) }

func signerOf(h *audit.History, row int) protocol.Signer {
	return devkeys.Numbered(h.Account(h.Rows[h.Original(row)].From))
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
	signed := s.current[0]
	s.current = s.current[1:]
	request.Signature = signed.request
	if s.history.Rows[row].Kind.Admits() {
		ticket := protocol.Ticket{Request: request, PayerProof: signed.payerProof}
		return ticket.Encode(s.history.Genesis.Chain)
	}
	return request.Encode(s.history.Genesis.Chain)
}
