package ordering

import (
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Tip orders the base chain's tips in time.
type Tip struct {
	Fork   uint64
	Height protocol.Height
}

// TipOf returns the place of a header among tips.
func TipOf(h *protocol.Header) Tip { return Tip{Fork: h.Fork, Height: h.Height} }

// Before reports whether t is an older tip than other. The height comes first. No reorg shortens the chain, so a lower
// block of a later fork was never a tip. And a chain that goes on from a disk which missed a reorg
// regains its height, but may never regain its count of forks (journal/bugs/N180).
func (t Tip) Before(other Tip) bool {
	return t.Height < other.Height || t.Height == other.Height && t.Fork < other.Fork
}

// View is what the leader needs to know of the machine in order to plan its
// next Command. It does not change when the machine does.
type View struct {
	Revision    uint64
	Seen        Tip
	Final       protocol.BatchRef
	Unfinalized []*Sealed
	Open        protocol.Shape
	Clock       protocol.Height
	Processed   protocol.QueueMark // the entries up to Clock
	Known       Cursor
	OrdersFrom  protocol.Height // or protocol.Never
	Key         protocol.Key    // that signs the open batch

	Rebasing   bool
	Rerunning  bool            // the rebase has got as far as a Rerun
	InOrder    bool            // no entry need go ahead of what it runs again
	RerunClock protocol.Height // the queue must be known up to here for that
	RerunBytes int             // what is still to be run again

	ends   []protocol.Position // the positions after Final and after each batch of Unfinalized
	clocks []protocol.Height   // and the clocks
}

// View describes the machine as it is now.
func (m *Machine) View() View {
	v := View{
		Revision:   m.revision,
		Seen:       m.seen,
		Final:      m.final,
		Open:       m.open.Shape(),
		Clock:      m.unsafeState.Clock(),
		Processed:  m.unsafeState.Processed(),
		Known:      m.known,
		OrdersFrom: m.unsafeState.OrdersFrom(),
		Key:        m.key,
		ends:       []protocol.Position{m.forgotten},
	}
	for _, b := range m.unfinalized {
		v.Unfinalized = append(v.Unfinalized, b.tx)
		v.ends = append(v.ends, b.end)
		v.clocks = append(v.clocks, b.start.clock)
	}
	v.clocks = append(v.clocks, m.openedAt.clock)
	if r := m.rebase; r != nil {
		v.Rebasing = true
		v.Rerunning = r.rerunning
		v.InOrder = r.inOrder
		v.RerunClock = r.clock
		for _, old := range r.abandoned {
			v.RerunBytes += old.ops.Size()
		}
	}
	return v
}

// FinalByFallbacks returns how many entries fallbacks have processed since the inbox's latest
// batch, which the view must Hold, in blocks that are final. The finalized state has yet to process those.
func (v *View) FinalByFallbacks(tip *protocol.Header) uint64 {
	end := v.ends[tip.Inbox.Batch.Number-v.Final.Number]
	if tip.Settled.Batch != tip.Inbox.Batch || tip.Settled.Position < end {
		return 0
	}
	return uint64(tip.Settled.Position - end)
}

// Holds reports whether ref is the last final batch or an unfinalized one.
func (v *View) Holds(ref protocol.BatchRef) bool {
	if ref.Number <= v.Final.Number {
		return ref == v.Final
	}
	i := ref.Number - v.Final.Number - 1
	return i < uint64(len(v.Unfinalized)) && v.Unfinalized[i].ID == ref.ID
}

// After returns the batches that follow one which the view Holds.
func (v *View) After(ref protocol.BatchRef) []*Sealed {
	return v.Unfinalized[ref.Number-v.Final.Number:]
}

// ClockAfter returns the clock after a batch that the view Holds. The inbox takes no successor with a lower one.
func (v *View) ClockAfter(ref protocol.BatchRef) protocol.Height {
	return v.clocks[ref.Number-v.Final.Number]
}

// SyncStatus is how the unfinalized batches relate to a base tip.
type SyncStatus uint8

const (
	// InSync: the inbox will take those that are not posted yet.
	InSync SyncStatus = iota
	// Ahead: the machine has already acted on a later tip than this one.
	Ahead
	// Stale: the inbox would refuse the next batch, because it has grown too old
	// or a fallback has overtaken it.
	Stale
	// Diverged: the inbox holds a batch that the machine does not. It was abandoned
	// in a rebase and mined after all, or the replicas have lost their disks.
	Diverged
	// Unfinished: a rebase is under way, and what it has done so far is good.
	Unfinished
)

func (s SyncStatus) String() string {
	return [...]string{"in sync", "ahead", "stale", "diverged", "unfinished"}[s]
}

// SyncStatus compares the unfinalized batches with a tip. Stale and Diverged call for a Rewind.
func (v *View) SyncStatus(params *protocol.Params, tip *protocol.Header) SyncStatus {
	if TipOf(tip).Before(v.Seen) {
		return Ahead
	}
	if !v.Holds(tip.Inbox.Batch) {
		return Diverged
	}
	// Clocks only rise from batch to batch, so the first unposted batch decides.
	next := v.Open
	if unposted := v.After(tip.Inbox.Batch); len(unposted) > 0 {
		next = unposted[0].Batch.Shape
	} else if v.Rebasing && !v.Rerunning {
		return Unfinished // the next batch holds no request yet, so it can still get any clock
	}
	if bridge.CheckClocks(params, &tip.Inbox, next, tip.Height+1) != nil {
		return Stale
	}
	if v.Rebasing {
		return Unfinished
	}
	return InSync
}

// RebaseClocks returns the clock that a rebase has to start from, and the one that it
// should, so that batches which take margin blocks to post are still valid after the
// deepest reorg. Each entry put ahead of the confirmed payments could make one fail,
// so the second is no higher than that takes.
func RebaseClocks(params *protocol.Params, tip *protocol.Header, margin protocol.Height) (least, wanted protocol.Height) {
	least = max(tip.Inbox.Clock, params.Overdue(tip.Height+1))
	lasting := params.Overdue(tip.Height + 1 + margin + ReorgSpan(params))
	return least, max(least, min(lasting, params.Eligible(tip.Height)))
}
