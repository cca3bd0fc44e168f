package ordering

import (
	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Tip orders the base chain's tips in time.
type Tip struct {
	Fork   uint64
	Height protocol.Height
}

// TipOf returns the place of a header among tips.
func TipOf(h *protocol.Header) Tip { return Tip{h.Fork, h.Height} }

// Before reports whether t is an older tip than other.
func (t Tip) Before(other Tip) bool {
	return t.Fork < other.Fork || t.Fork == other.Fork && t.Height < other.Height
}

// Outlook is what the leader needs to know of the machine in order to plan its
// next Step or Rebase. It does not change when the machine does.
type Outlook struct {
	Revision uint64
	Seen     Tip
	Final    protocol.BatchRef
	Tail     []*protocol.Tx
	Open     protocol.Shape
	Clock    protocol.Height
	Known    protocol.Height
}

// Outlook describes the machine as it is now.
func (m *Machine) Outlook() Outlook {
	tail := make([]*protocol.Tx, len(m.tail))
	for i, b := range m.tail {
		tail[i] = b.tx
	}
	return Outlook{m.revision, m.seen, m.final, tail, m.open.Shape(), m.soft.Clock(), m.known}
}

// Holds reports whether ref is the last final batch or one of the tail.
func (o *Outlook) Holds(ref protocol.BatchRef) bool {
	if ref.Number <= o.Final.Number {
		return ref == o.Final
	}
	i := ref.Number - o.Final.Number - 1
	return i < uint64(len(o.Tail)) && o.Tail[i].ID == ref.ID
}

// After returns the batches that follow one which the outlook Holds.
func (o *Outlook) After(ref protocol.BatchRef) []*protocol.Tx {
	return o.Tail[ref.Number-o.Final.Number:]
}

// Standing is how the tail relates to a base tip.
type Standing uint8

const (
	// InStep: the inbox will take the tail's unposted end.
	InStep Standing = iota
	// Ahead: the machine has already acted on a later tip than this one.
	Ahead
	// Stale: the inbox would refuse the next batch, because it has grown too old
	// or a fallback has overtaken it.
	Stale
	// Diverged: the inbox holds a batch that the tail does not. It was abandoned
	// in a rebase and mined after all, or the replicas have lost their disks.
	Diverged
)

func (s Standing) String() string { return [...]string{"in step", "ahead", "stale", "diverged"}[s] }

// Standing judges the tail against a tip. Stale and Diverged call for a Rebase.
func (o *Outlook) Standing(params *protocol.Params, tip *protocol.Header) Standing {
	if TipOf(tip).Before(o.Seen) {
		return Ahead
	}
	if !o.Holds(tip.Inbox.Batch) {
		return Diverged
	}
	// Clocks only rise along the tail, so the first unposted batch decides.
	next := o.Open
	if unposted := o.After(tip.Inbox.Batch); len(unposted) > 0 {
		next = unposted[0].Batch.Shape
	}
	if bridge.CheckClocks(params, &tip.Inbox, next, tip.Height+1) != nil {
		return Stale
	}
	return InStep
}

// RebaseClocks returns the clock that a rebase has to start from, and the one
// that it should, so that its batches are still valid margin blocks from now.
// Each entry put ahead of the confirmed payments could make one fail, so the
// second is no higher than that takes.
func RebaseClocks(params *protocol.Params, tip *protocol.Header, margin protocol.Height) (least, wanted protocol.Height) {
	least = max(tip.Inbox.Clock, params.Overdue(tip.Height+1))
	return least, max(least, min(params.Overdue(tip.Height+1+margin), params.Eligible(tip.Height)))
}
