package gateway

import (
	"slices"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var errWentBack = protocol.Unavailable.With("the sequencer has forgotten what it told this gateway: if its disks were restored, run `kestrel members restored`; " +
	"if the right ones are back, restart the gateway with an empty data directory")

// lossesKept is how many losses a witness remembers. One restore can be heard of as several.
const lossesKept = 32

// witness notices a sequencer whose disks have gone back, and which does not know that. It would admit a fare that
// has opened a gate. The gateway only withholds its answers, so nobody need believe the gateway (journal/decisions/337).
//
// In one history, a term has one leader, and a leader's own entries follow all that was committed before its term.
type witness struct {
	// The furthest that a leader has been heard to get. The term is 0 until one has.
	term, committed, run uint64
	height               protocol.Height
	// losses has each DoubtsThrough that a believed leader has said, newest first. They have no
	// order by height, since the base chain can go back too (journal/bugs/N1520).
	losses [lossesKept]protocol.Height

	wentBack bool // it lasts, since the restored log soon grows as long as the lost one
	isBehind bool // the last leader to be heard had an earlier term
}

// believes takes in the message of a replica that is accepting, and reports whether its answers may be passed on.
func (w *witness) believes(said *kestrelv1.OrderResponse) bool {
	place := said.GetLog()
	height := protocol.Height(said.GetHeight())
	doubtsThrough := protocol.Height(said.GetDoubtsThrough())
	follows := said.GetTerm() > w.term && place.GetTermStart() > w.committed || said.GetTerm() == w.term && place.GetRun() == w.run
	isNewLoss := doubtsThrough != 0 && !slices.Contains(w.losses[:], doubtsThrough)
	knowsOfLoss := isNewLoss || doubtsThrough >= w.height+protocol.MaxTapLifetime
	switch {
	case place == nil, said.GetProtocol() > 0: // an older release, or a newer
		return !w.wentBack
	case knowsOfLoss, follows && !w.wentBack:
		*w = witness{term: said.GetTerm(), committed: place.GetCommitted(), run: place.GetRun(), height: height, losses: w.losses}
		if isNewLoss {
			copy(w.losses[1:], w.losses[:])
			w.losses[0] = doubtsThrough
		}
		return true
	case said.GetTerm() >= w.term: // an earlier one may only have been paused
		w.wentBack = true
	default:
		w.isBehind = true
	}
	return false
}

// whyNoLeader is the answer to whatever needs a leader, while there is none.
func (u *uplink) whyNoLeader() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.witness.wentBack || u.witness.isBehind {
		return errWentBack
	}
	return errNoSequencer
}
