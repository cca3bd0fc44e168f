package machine

import (
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Estate is what the machine of an earlier protocol leaves to this one, when their chain is upgraded.
type Estate struct {
	Final    settlement.Checkpoint // which has been given the queue up to Known
	Known    Cursor
	Seen     Tip
	Batches  []Inherited     // that are not final
	Unsealed []protocol.Ops  // that follow those
	Clock    protocol.Height // the greatest advance in any of them
	Fenced   bool

	Key        protocol.Key
	FormerKeys []protocol.Key
	Abandoned  []protocol.Hash
}

// Inherited is a batch of an Estate.
type Inherited struct {
	*Sealed
	Forged []bool
}

// SealedFrom returns a batch that another machine has sealed. The head is all that is encoded before its operations.
func SealedFrom(id protocol.Hash, batch protocol.Batch, head []byte, ops blob.Blob) *Sealed {
	return &Sealed{ID: id, Batch: batch, head: head, ops: ops}
}

// InheritEntry returns the log entry at which every replica calls [Machine.Inherit]. To apply it again does nothing.
func InheritEntry() []byte { return []byte{FormatVersion, kindInherit} }

// Inherit replaces the machine by an estate. It is then in a rejoin, which its first survey ends.
func (m *Machine) Inherit(e *Estate) error {
	m.stored = newStored(e.Key)
	m.signer = nil
	m.seen = e.Seen
	m.known = e.Known
	m.lastEntry = e.Known.Through + 1
	m.final = e.Final.Batch
	m.finalHeight = e.Final.Height
	m.finalClock = e.Final.State.BatchClock()
	m.clock = m.finalClock
	for _, b := range e.Batches {
		m.clock = max(m.clock, b.Batch.Shape.ClosingClock)
		m.pending = append(m.pending, batch{Sealed: b.Sealed, date: e.Seen.Height, closing: m.clock, forged: b.Forged})
	}
	m.rejoin = &rejoin{fence: e.Fenced}
	for _, ops := range e.Unsealed {
		shape, _ := ops.Shape() // a machine has made them
		unsigned := &Sealed{Batch: protocol.Batch{Shape: shape}, ops: m.keep(ops)}
		m.rejoin.orphans = append(m.rejoin.orphans, batch{Sealed: unsigned, date: e.Seen.Height, closing: e.Clock})
	}
	for _, key := range e.FormerKeys {
		m.formerKeys = append(m.formerKeys, formerKey{key: key, until: e.Seen.Height + protocol.MaxTapLifetime})
	}
	for _, id := range e.Abandoned {
		m.abandoned.Push(id, true)
	}
	m.openBatch(0)
	m.finalized.replace(e.Final, nil)
	return m.recompute()
}
