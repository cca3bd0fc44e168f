package legacy

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Sealed is a batch whose operations may be on disk only. It never changes, and any goroutine may use it.
type Sealed struct {
	ID    protocol.Hash
	Batch protocol.Batch // without its Ops

	head []byte // all that is encoded before those
	ops  blob.Blob
}

func newSealed(tx *protocol.Tx, ops blob.Blob) *Sealed {
	s := &Sealed{ID: tx.ID, Batch: *tx.Batch, head: bytes.Clone(tx.Encoded[:protocol.BatchHeadSize]), ops: ops}
	s.Batch.Ops = nil
	return s
}

// BatchRef names the batch.
func (s *Sealed) BatchRef() protocol.BatchRef {
	return protocol.BatchRef{Number: s.Batch.Parent.Number + 1, ID: s.ID}
}

// Size is that of its encoding.
func (s *Sealed) Size() int { return len(s.head) + s.ops.Size() }

// batch is a sealed batch that is not yet final.
type batch struct {
	tx      *Sealed
	forged  []bool // only in one adopted from the base chain
	failed  failures
	effects blob.Blob // from encodeEffects; nil at the released level
	start   queuePlace
	end     protocol.Position
	postBy  protocol.Height // the height by which it should have been posted
}

// push adds a batch that has just been executed to the unfinalized ones.
func (m *Machine) push(tx *protocol.Tx, b batch) {
	b.tx = newSealed(tx, m.keep(tx.Batch.Ops))
	b.start = m.openedAt
	b.end = m.unsafeState.Position()
	if m.level > level1 {
		b.effects = m.keep(m.encodeEffects(m.endOf(m.Head()), b.end))
	}
	m.unfinalized = append(m.unfinalized, b)
}

func executeBatches(state *rollup.State, batches []batch) error {
	for _, b := range batches {
		if _, err := b.execute(state); err != nil {
			return err
		}
	}
	return nil
}

// execute returns the operations that it has read.
func (b *batch) execute(state *rollup.State) (protocol.Ops, error) {
	ops, err := blob.All(b.tx.ops)
	if err != nil {
		return nil, fmt.Errorf("reading batch %d: %w", b.tx.BatchRef().Number, err)
	}
	settlement.ExecuteOps(state, ops, b.forged, nil)
	return ops, nil
}

// Encode returns the bytes to post. That may fail once the machine has let go of the batch.
func (s *Sealed) Encode() ([]byte, error) {
	ops, err := blob.All(s.ops)
	if err != nil {
		return nil, fmt.Errorf("reading a batch: %w", err)
	}
	return slices.Concat(s.head, ops), nil
}

// endOf returns the position after an unfinalized batch, or else after the last final one.
func (m *Machine) endOf(ref protocol.BatchRef) protocol.Position {
	if count := len(m.unfinalized) - len(m.after(ref)); count > 0 {
		return m.unfinalized[count-1].end
	}
	return m.forgotten
}

// holds reports whether ref is the last final batch or an unfinalized one.
func (m *Machine) holds(ref protocol.BatchRef) bool {
	if ref.Number <= m.final.Number {
		return ref == m.final
	}
	i := ref.Number - m.final.Number - 1
	return i < uint64(len(m.unfinalized)) && m.unfinalized[i].tx.ID == ref.ID
}
