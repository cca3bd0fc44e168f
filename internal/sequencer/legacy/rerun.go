package legacy

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A rerun turns this many operations back into requests at a time, in jobs of this size.
	opsPerRound = 4 << 10
	opsPerJob   = 256
)

// rerun offers abandoned operations to the machine again, while no tap is confirmed. Finding
// their keys and IDs was over a third of that work and needs no order, so other cores do it.
type rerun struct {
	*Machine
	names rollup.Keys

	inDoubt  bool          // as in the batch that ops are from
	ops      []protocol.Op // waiting to be offered
	failed   []bool        // which of those are tries that had failed
	requests []Tap         // room for what they stand for,
	facts    []facts       // and for the facts of those
}

// runAgain offers those of a batch's requests that had taken effect or are tries, and returns how many it holds in all.
func (r *rerun) runAgain(old abandoned, ops protocol.Ops) int {
	r.inDoubt = old.inDoubt
	place := 0
	for _, op := range ops.All() {
		if op.Kind == protocol.KindAdvance {
			r.flush()
			if op.Clock > r.unsafeState.Clock() { // a payment after it may spend a deposit that it credits
				r.advance(op.Clock)
			}
			continue
		}
		if !takeIfFirst(&old.failed.void, place) {
			r.ops = append(r.ops, *op)
			r.failed = append(r.failed, takeIfFirst(&old.failed.tries, place))
		}
		if len(r.ops) == opsPerRound {
			r.flush()
		}
		place++
	}
	r.flush()
	return place
}

func takeIfFirst(places *[]int, place int) bool {
	if len(*places) == 0 || (*places)[0] != place {
		return false
	}
	*places = (*places)[1:]
	return true
}

func (r *rerun) flush() {
	r.requests = slices.Grow(r.requests, len(r.ops))
	r.facts = slices.Grow(r.facts[:0], len(r.ops))[:len(r.ops)]
	taps := r.requests[:len(r.ops)]
	forged := make([]bool, len(r.ops))
	r.urgent.Chunks(len(taps), opsPerJob, func(from, to int) {
		r.names.Touch(r.ops[from:to])
		for i := from; i < to; i++ {
			taps[i].Request = r.names.Request(&r.ops[i])
			r.prepare(i, &taps[i].Request)
		}
		if r.rebase.verifying {
			r.verify(taps[from:to], forged[from:to])
		}
	})
	r.withEach(r.facts, func(i int) { r.offer(&taps[i].Request, i, forged[i]) })
	r.ops = r.ops[:0]
	r.failed = r.failed[:0]
}

// prepare guesses that the key which signs now encrypted the operation's attempt. If not, its fingerprint goes unused.
func (r *rerun) prepare(i int, request *protocol.Request) {
	op := &r.ops[i]
	f := facts{request: request, id: request.ID(r.genesis.Chain), parties: rollup.Parties{From: r.genesis.HintAt(op.From), To: r.genesis.HintAt(op.To)}}
	if op.Attempt != 0 {
		f.padKey = &r.key
		f.pad = r.signer.EncryptAttempt(f.id, 0)
		f.attempt = uint64(op.Attempt ^ f.pad)
		f.fingerprint = fingerprintOf(f.id, f.attempt)
	}
	r.facts[i] = f
}

// offer takes the request that operation i stands for.
func (r *rerun) offer(request *protocol.Request, i int, forged bool) {
	op := &r.ops[i]
	id := r.facts[i].id
	var failure protocol.Code
	switch {
	case forged && r.failed[i]: // nobody was told that it is confirmed
	case r.failed[i]:
		r.failAgain(request, op, id)
	case !forged && request.Nonce.IsTry(): // even in doubt: if it was dropped for certain, the chain refuses it
		r.confirmAgain(request, op, id)
	case r.inDoubt && r.isUnpaid(request) && r.level > level2:
		failure = protocol.WrongParent
	case r.inDoubt && r.isUnpaid(request):
		r.markDropped(id, r.dropped.Get(id)) // only to keep its attempt, since its payee may collect it
	case forged:
		failure = protocol.BadSignature
	default:
		failure = r.collect(request, id, 0).Failure
	}
	if failure != "" {
		r.traceUndone(request, request.Expiry)
		r.markDropped(id, drop{failure: failure, instead: r.rebase.instead, sender: op.From, nonce: op.Nonce})
	}
}

// verify flags the taps whose signatures are forged.
func (r *rerun) verify(taps []Tap, forged []bool) {
	verifier := protocol.NewVerifier(len(taps))
	for i := range taps {
		verifier.AddRequest(r.genesis.Chain, &taps[i].Request)
	}
	for i, valid := range verifier.Verify() {
		forged[i] = !valid
	}
}
