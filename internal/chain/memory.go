package chain

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Inclusion says where a transaction is on the current fork.
type Inclusion struct {
	Height     protocol.Height
	QueueIndex protocol.QueueIndex // for a deposit, a forced request or an exit
}

// Payout records the claim that was paid for a burn.
type Payout struct {
	Height protocol.Height
	Tag    uint64
}

// Digest is what it takes to give a block's requests and claims their first answers again.
type Digest struct {
	Height   protocol.Height
	Requests []IncludedRequest
	Claims   []PaidClaim
}

// IncludedRequest is a transfer, deposit, forced request or exit in a block.
type IncludedRequest struct {
	ID         protocol.Hash
	QueueIndex protocol.QueueIndex // 0 for a transfer
}

// PaidClaim is a claim in a block.
type PaidClaim struct {
	Burn protocol.BurnIndex
	Tag  uint64
}

// DigestOf lists a block's requests and claims, in order.
func DigestOf(block *protocol.Block) Digest {
	var requests, claims int
	next := block.Queue.Length
	for _, tx := range block.Txs {
		if tx.Request != nil {
			requests++
		} else if tx.Claim != nil {
			claims++
		}
		if tx.Kind.Queued() {
			next--
		}
	}
	digest := Digest{Height: block.Height, Requests: make([]IncludedRequest, 0, requests), Claims: make([]PaidClaim, 0, claims)}
	for _, tx := range block.Txs {
		switch {
		case tx.Kind.Queued():
			digest.Requests = append(digest.Requests, IncludedRequest{ID: tx.ID, QueueIndex: next})
			next++
		case tx.Request != nil:
			digest.Requests = append(digest.Requests, IncludedRequest{ID: tx.ID})
		case tx.Claim != nil:
			digest.Claims = append(digest.Claims, PaidClaim{Burn: tx.Claim.Index, Tag: tx.Claim.Tag})
		}
	}
	return digest
}

func (d *Digest) write(w *codec.Writer) {
	w.Uint(uint64(d.Height))
	w.Len(len(d.Requests))
	for i := range d.Requests {
		w.Fixed(d.Requests[i].ID[:])
		w.Uint(uint64(d.Requests[i].QueueIndex))
	}
	w.Len(len(d.Claims))
	for _, claim := range d.Claims {
		w.Uint(uint64(claim.Burn))
		w.Uint(claim.Tag)
	}
}

func readDigest(r *codec.Reader) Digest {
	d := Digest{Height: r.Height()}
	for range r.Each {
		d.Requests = append(d.Requests, IncludedRequest{ID: r.Hash(), QueueIndex: protocol.QueueIndex(r.Uint())})
	}
	for range r.Each {
		d.Claims = append(d.Claims, PaidClaim{Burn: protocol.BurnIndex(r.Uint()), Tag: r.Uint()})
	}
	return d
}

// memory holds the first answers of the blocks that are not yet final. That is 24
// blocks more than a reorg can reach, in which a node's index on disk takes them over.
type memory struct {
	requests map[protocol.Hash]Inclusion
	payouts  map[protocol.BurnIndex]Payout
	fixed    []Digest // of the blocks that the chain itself no longer holds, oldest first
}

func newMemory() memory {
	return memory{requests: map[protocol.Hash]Inclusion{}, payouts: map[protocol.BurnIndex]Payout{}}
}

func (m *memory) remember(d Digest) {
	for _, request := range d.Requests {
		m.requests[request.ID] = Inclusion{Height: d.Height, QueueIndex: request.QueueIndex}
	}
	for _, claim := range d.Claims {
		m.payouts[claim.Burn] = Payout{Height: d.Height, Tag: claim.Tag}
	}
}

func (m *memory) forget(d Digest) {
	for _, request := range d.Requests {
		delete(m.requests, request.ID)
	}
	for _, claim := range d.Claims {
		delete(m.payouts, claim.Burn)
	}
}

func (m *memory) forgetThrough(height protocol.Height) {
	for len(m.fixed) > 0 && m.fixed[0].Height <= height {
		m.forget(m.fixed[0])
		m.fixed = slices.Delete(m.fixed, 0, 1)
	}
}

// overlay is the nullifiers at the tip: those of the fixed blocks, which may be on
// disk, and above them those that a reorg can still take back.
type overlay struct {
	fixed  bridge.Nullifiers
	recent map[protocol.BurnIndex]struct{}
}

func newOverlay(fixed bridge.Nullifiers) *overlay {
	return &overlay{fixed: fixed, recent: map[protocol.BurnIndex]struct{}{}}
}

func (o *overlay) Has(index protocol.BurnIndex) bool {
	_, recent := o.recent[index]
	return recent || o.fixed.Has(index)
}

func (o *overlay) Add(index protocol.BurnIndex) { o.recent[index] = struct{}{} }

func (o *overlay) Err() error { return o.fixed.Err() }
