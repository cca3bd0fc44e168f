package legacy

import (
	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxAbandoned is many times the batches of the largest rebase. To forget one errs towards doubt.
const maxAbandoned = 1 << 16

// losses is what the machine knows of the answers that it has lost, with most of its disks. A posted batch
// that it never held is the proof: whoever sealed that also answered taps, up to a moment ago.
//
// No request is judged while it has more than protocol.MaxTapLifetime to live, so one that expires later
// than that after the loss had no verdict before it. The argument, and what it leaves out, is in journal/bugs/B10.
type losses struct {
	abandoned bounded.Map[protocol.Hash, bool] // the IDs of the batches that rebases have set aside
	// lastExpiry is the highest of any request that can have had a verdict before the last loss, or 0 if none is known.
	lastExpiry protocol.Height
	// fence is the number of the first batch that is sealed after that loss, or 0. Lost batches are out in the world, and any
	// of them can be mined in the place of ours until this one is beyond the reach of a reorg (journal/bugs/N130).
	fence uint64
}

func newLosses() losses {
	return losses{abandoned: bounded.NewMap[protocol.Hash, bool](maxAbandoned)}
}

// noteAdopted follows the taking of the head from the base chain, by itself or in a checkpoint.
func (m *Machine) noteAdopted() {
	if !m.losses.abandoned.Get(m.Head().ID) {
		m.noteLoss()
	} else if m.fence() > 0 { // it may be from before the loss, and have lost successors
		m.losses.fence = m.Head().Number + 1
	}
}

// NeverHeld reports whether a posted batch shows that the machine has lost answers.
func (m *Machine) NeverHeld(posted protocol.BatchRef) bool {
	if posted.Number <= m.final.Number || m.losses.abandoned.Get(posted.ID) {
		return false
	}
	place := posted.Number - m.final.Number - 1
	return place >= uint64(len(m.unfinalized)) || m.unfinalized[place].tx.ID != posted.ID
}

// noteShown follows the naming of such a batch. A reorg may take that before it can be adopted, or have done so.
func (m *Machine) noteShown() {
	m.noteLoss()
	if m.rebase == nil {
		m.advance(m.unsafeState.Clock()) // as a Rerun does, so that the fence gets sealed, and differs from the lost batch of its number
	}
}

func (m *Machine) noteLoss() {
	m.losses.lastExpiry = max(m.losses.lastExpiry, m.seen.Height+protocol.MaxTapLifetime)
	m.losses.fence = m.Head().Number + 1
}

// fence returns the number of the batch that shuts out the lost ones, or 0 if that is final or none is needed.
func (m *Machine) fence() uint64 {
	if m.losses.fence <= m.final.Number {
		return 0
	}
	return m.losses.fence
}

// mayHaveLost reports whether a request with some expiry may have had an answer that is lost.
// Doubt ends when all such requests have expired.
func (m *Machine) mayHaveLost(expiry protocol.Height) bool {
	last := m.losses.lastExpiry
	return last > 0 && expiry <= last && m.unsafeState.Clock() <= last
}

// mayHaveDeclined reports whether a collect that could take effect may be the copy of one whose refusal is lost.
func (m *Machine) mayHaveDeclined(tap *Tap) bool {
	if !m.mayHaveLost(tap.Request.Expiry) || tap.Height > m.losses.lastExpiry-protocol.MaxTapLifetime {
		return false
	}
	return m.isUnpaid(&tap.Request)
}

// isUnpaid reports whether a request's sender has an account, and has yet to use its nonce.
func (m *Machine) isUnpaid(request *protocol.Request) bool {
	account, open := m.unsafeState.Find(&request.From)
	return open && m.hasFreshNonce(account, request)
}

// mayHaveDroppedForCertain reports whether lost disks may have said that of a request which the machine has yet
// to post, given the last final batch. It takes the first batch of a rebase to be final, so that is one which
// the machine never held, or else the disks were copied after that rebase had sealed it (journal/bugs/N472).
func (m *Machine) mayHaveDroppedForCertain(settled protocol.BatchRef) bool {
	if m.NeverHeld(settled) {
		return true
	}
	r := m.rebase
	return m.fence() > 0 && r != nil && r.rerunning && r.instead <= settled.Number
}

// capture returns a function that writes the losses as they are now, from any goroutine.
func (l *losses) capture() func(*codec.Writer) {
	abandoned := l.abandoned.History()
	lastExpiry := l.lastExpiry
	fence := l.fence
	return func(w *codec.Writer) {
		w.Len(abandoned.Len())
		for each := range abandoned.All {
			w.Fixed(each.Key[:])
		}
		w.Uint(uint64(lastExpiry))
		w.Uint(fence)
	}
}

// read fills losses that are empty.
func (l *losses) read(r *codec.Reader) {
	for range r.Each {
		l.abandoned.Push(r.Hash(), true)
	}
	l.lastExpiry = r.Height()
	l.fence = r.Uint()
}
