package machine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Sealed is a batch whose operations may be on disk only. It never changes, and any goroutine may use it.
type Sealed struct {
	ID    protocol.Hash
	Batch protocol.Batch // without its Ops

	head []byte // all that is encoded before those
	ops  blob.Blob
}

func newSealed(tx *protocol.Tx, keep blob.Keeper) *Sealed {
	s := &Sealed{ID: tx.ID, Batch: *tx.Batch, head: bytes.Clone(tx.Encoded[:protocol.BatchHeadSize]), ops: keep(tx.Batch.Ops)}
	s.Batch.Ops = nil
	return s
}

// Ref names the batch.
func (s *Sealed) Ref() protocol.BatchRef {
	return protocol.BatchRef{Number: s.Batch.Parent.Number + 1, ID: s.ID}
}

// Size is that of its encoding.
func (s *Sealed) Size() int { return len(s.head) + s.ops.Size() }

// Load returns the batch as it is posted. That may fail once the machine has let go of it.
func (s *Sealed) Load() (*protocol.Tx, error) {
	ops, err := s.readOps()
	if err != nil {
		return nil, err
	}
	encoded := slices.Concat(s.head, ops)
	batch := s.Batch
	batch.Ops = encoded[len(s.head):]
	return &protocol.Tx{Kind: protocol.KindBatch, ID: s.ID, Encoded: encoded, Batch: &batch}, nil
}

func (s *Sealed) readOps() (protocol.Ops, error) {
	ops, err := blob.All(s.ops)
	if err != nil {
		return nil, fmt.Errorf("reading batch %d: %w", s.Ref().Number, err)
	}
	return ops, nil
}

// batch is a sealed batch that is not yet final.
type batch struct {
	*Sealed
	date    protocol.Height // the tip that the machine had seen when it took the batch's requests
	closing protocol.Height // the greatest advance in it or any before it
	foreign bool            // the machine never sealed it
	forged  []bool          // nil if none of its requests is
	lead    Lead

	tally tally // which is derived
}

// tally is what a batch adds up to.
type tally struct {
	voids    int
	reserved protocol.Amount // of the float, until the batch is fixed
	forced   []forcedPayment // which are reserved too, unless a fallback that ran them ahead of the batch is final
}

// forcedPayment is one from the queue to the float.
type forcedPayment struct {
	position protocol.Position
	amount   protocol.Amount
}

// Lead is the inbox's clocks just before a batch ran, where fallbacks or the cap on late batches had taken them beyond
// the batches before it. The zero value is none.
type Lead struct{ Clock, BatchClock protocol.Height }

func (l Lead) run(state *rollup.State, observe rollup.Observer) {
	state.Fallback(l.Clock, observe)
	state.Advance(l.BatchClock, observe)
}

// opening returns the greatest advance before a pending batch.
func (m *Machine) opening(place int) protocol.Height {
	if place == 0 {
		return m.finalClock
	}
	return m.pending[place-1].closing
}
