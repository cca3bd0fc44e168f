package ordering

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
// Neither a tap nor a request says when it was made. But wallets set the expiry protocol.DefaultLifetime
// ahead, so a request that expires later than that after the loss was signed since. The argument, and what
// it leaves out, is in journal/bugs/B10.
type losses struct {
	abandoned bounded.Map[protocol.Hash, bool] // the IDs of the batches that rebases have set aside
	// lastExpiry is the highest that a wallet gave a request before the last loss, or 0 if none is known.
	lastExpiry protocol.Height
	below      protocol.Position // the end of the batches that showed that loss
}

func newLosses() losses {
	return losses{abandoned: bounded.NewMap[protocol.Hash, bool](maxAbandoned)}
}

// noteAdopted follows the taking of the head from the base chain, by itself or in a checkpoint.
func (m *Machine) noteAdopted() {
	if m.losses.abandoned.Get(m.Head().ID) {
		return
	}
	m.losses.lastExpiry = max(m.losses.lastExpiry, m.seen.Height+protocol.DefaultLifetime)
	m.losses.below = m.unsafeState.Position()
}

// mayHaveLost reports whether a request with some expiry may have had an answer that is lost.
// Doubt ends when all such requests have expired.
func (m *Machine) mayHaveLost(expiry protocol.Height) bool {
	last := m.losses.lastExpiry
	return last > 0 && expiry <= last && m.unsafeState.Clock() <= last
}

// capture returns a function that writes the losses as they are now, from any goroutine.
func (l *losses) capture() func(*codec.Writer) {
	abandoned := l.abandoned.History()
	lastExpiry := l.lastExpiry
	below := l.below
	return func(w *codec.Writer) {
		w.Len(len(abandoned))
		for _, each := range abandoned {
			w.Fixed(each.Key[:])
		}
		w.Uint(uint64(lastExpiry))
		w.Uint(uint64(below))
	}
}

// read fills losses that are empty.
func (l *losses) read(r *codec.Reader) {
	for range r.Each {
		l.abandoned.Push(r.Hash(), true)
	}
	l.lastExpiry = r.Height()
	l.below = protocol.Position(r.Uint())
}
