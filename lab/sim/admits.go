package sim

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fares is the observer's book of the payments that have been presented, and of the gates that opened (P11).
type fares struct {
	all       []*fare // oldest first
	failed    []*fare // those that were confirmed, and that some fork has then failed or covered
	byRequest map[*protocol.Request]*fare
}

type fare struct {
	request *protocol.Request
	// presentations counts the admits with a new attempt, the collects, and the posts to the queue.
	presentations int
	forced        bool
	attempts      []uint64 // of its admits
	tooLate       []uint64 // those that were drawn when it had already taken effect
	opened        uint64   // the attempt that was confirmed, or 0
	answered      bool     // some tap of it has had a verdict
	// excused is set once the sequencer's disks are lost, and its attempt with them.
	excused bool
}

// present counts a presentation of a request. It returns nil unless that is a payment.
func (w *world) present(request *protocol.Request) *fare {
	if request.Kind != protocol.KindPay || request.Forced || request.Refund {
		return nil
	}
	f := w.fares.byRequest[request]
	if f == nil {
		f = &fare{request: request}
		w.fares.byRequest[request] = f
		w.fares.all = append(w.fares.all, f)
	}
	f.presentations++
	return f
}

// encodeForQueue counts a rider's request as presented to the base chain, and returns its bytes.
func (w *world) encodeForQueue(request *protocol.Request) []byte {
	request = w.forced(request)
	f := w.present(request)
	if f != nil {
		f.forced = true
		w.showCopies(request)
	}
	return request.Encode(w.genesis.Chain)
}

// checkTicket does what a gateway does before a sequencer hears of an admit.
func (w *world) checkTicket(shown []byte) error {
	ticket, err := protocol.DecodeTicket(w.genesis.Chain, shown)
	if err != nil {
		return err
	}
	return ticket.Verify(w.genesis.Chain)
}

// showCopies is a stranger who finds a payment on its way to the queue, and tries it at a gate.
func (w *world) showCopies(request *protocol.Request) {
	chain := w.genesis.Chain
	echoed := protocol.Ticket{Request: *request, PayerProof: request.Signature}
	for _, shown := range [][]byte{request.Encode(chain), echoed.Encode(chain)} {
		w.require(w.checkTicket(shown) != nil, "P11: a stranger's copy of %v gets past a gateway", request.ID(chain))
	}
}

// admit has a rider show her payment, with her proof, at a gate that has not seen it.
func (w *world) admit(request *protocol.Request) {
	ticket := protocol.NewTicket(w.genesis.Chain, w.riderOf(request.From).signer, request)
	err := w.checkTicket(ticket.Encode(w.genesis.Chain))
	w.require(err == nil, "P11: a gateway says %v of a payer's own ticket", err)
	f := w.present(request)
	attempt := max(w.random.Uint64(), 1)
	f.attempts = append(f.attempts, attempt)
	if w.hasTakenEffect(request) {
		f.tooLate = append(f.tooLate, attempt)
	}
	w.send(tapwire.Admit, request, attempt)
}

// hasTakenEffect reports whether a leader has executed a request, even if it has been dropped since.
func (w *world) hasTakenEffect(request *protocol.Request) bool {
	return slices.ContainsFunc(w.replicas, func(n *replicaNode) bool {
		if !n.up || !n.Status().Leading {
			return false
		}
		_, err := n.inline.Machine().Confirmation(request.ID(w.genesis.Chain))
		return err == nil
	})
}

// readmit shows an earlier payment again: at a gate that has kept its attempt, or at another.
func (w *world) readmit() {
	f := w.earlierFare()
	switch {
	case f == nil:
	case len(f.attempts) > 0 && w.chance(0.5):
		w.send(tapwire.Admit, f.request, pick(w, f.attempts...))
	default:
		w.admit(f.request)
	}
}

// earlierFare favours the payments of which the sequencer has most to remember. It may return nil.
func (w *world) earlierFare() *fare {
	var candidates []*fare
	switch w.random.IntN(4) {
	case 0:
		candidates = w.fares.failed
	case 1:
		candidates = w.fares.all
	}
	if len(candidates) == 0 {
		candidates = w.fares.all[max(0, len(w.fares.all)-24):]
	}
	if len(candidates) == 0 {
		return nil
	}
	return pick(w, candidates...)
}

// noteOpening takes the confirmation of an admit as it leaves a replica, whether or not it arrives.
func (w *world) noteOpening(f *fare, attempt uint64) {
	id := f.request.ID(w.genesis.Chain)
	if w.mayStartAfresh(f) {
		f.opened = 0
		f.tooLate = nil
	}
	w.require(f.opened == 0 || f.opened == attempt, "P11: %v has opened a gate, and now opens another", id)
	w.require(!slices.Contains(f.tooLate, attempt), "P11: %v opens a gate that was shown it after it had taken effect", id)
	if f.opened == 0 {
		w.reach("gate opened")
	} else {
		w.reach("admit confirmed again")
	}
	f.opened = attempt
}

// mayStartAfresh reports whether a fare has a plain nonce, which only a chain below version 5
// takes at a gate, and may have been dropped. That uses nothing, so any attempt can run it again.
func (w *world) mayStartAfresh(f *fare) bool {
	if f.request.Nonce.IsTry() || w.fork.troubled == 0 {
		return false
	}
	return w.hasFailedForGood(f.request) || !slices.ContainsFunc(w.verdicts.fixedRuns[f.request], run.paid)
}

// noteTurningAway takes a refusal that says only that the payment opens no gate.
func (w *world) noteTurningAway(f *fare, attempt uint64, code protocol.Code) {
	id := f.request.ID(w.genesis.Chain)
	hasFailed := code == protocol.Spent && (w.hasFailedForGood(f.request) || w.wasPaidFromQueue(f.request) || w.wasLeftOut(f.request))
	w.require(f.opened != attempt || hasFailed || w.mayStartAfresh(f), "P11: %v is %s, says the sequencer to the attempt that it confirmed", id, string(code))
	w.require(code == protocol.Spent || f.presentations > 1 || f.excused, "P11: %v is already used, says the sequencer to its only attempt", id)
	if f.opened != 0 {
		w.reach("second gate stays shut")
	}
	if slices.Contains(w.fares.failed, f) {
		w.reach("gate stays shut for a payment that failed")
	}
}

// excuse follows the loss of most of the sequencer's disks, to which P11 makes the exception that P7 does.
func (book *fares) excuse(isLost func(*protocol.Request) bool) {
	for _, f := range book.all {
		if isLost(f.request) {
			f.excused = true
			f.opened = 0
			f.tooLate = nil
		}
	}
}
