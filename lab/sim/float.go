package sim

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// chooseTerms sets what the float backs.
func (w *world) chooseTerms() {
	w.terms = machine.Terms{PerPayment: 70, PerPayer: pick[protocol.Amount](w, 100, 1000)}
	for _, r := range w.riders[:pick(w, 0, 2, 2, riderCount)] {
		w.terms.Payees = append(w.terms.Payees, r.key)
	}
}

func (w *world) isGuaranteeable(r *protocol.Request) bool {
	return r.Kind == protocol.KindPay && !r.Refund && r.Amount <= w.terms.PerPayment && slices.Contains(w.terms.Payees, r.To)
}

// tendFloat adds to the float by any door, or has the operator take from it.
func (w *world) tendFloat(r *rider) {
	float := &rider{key: protocol.FloatKey}
	switch w.random.IntN(4) {
	case 0:
		w.postAside(w.encodeForQueue(w.sign(r, protocol.KindDeposit, float, w.cents(200))))
	case 1:
		w.postAside(w.encodeForQueue(w.sign(r, protocol.KindPay, float, w.cents(100))))
	case 2:
		w.tap(w.sign(r, protocol.KindPay, float, w.cents(100)))
	default:
		n := pick(w, w.replicas...)
		order := protocol.NewOrder(w.fork.height(), w.random.Uint32())
		draw := &kestrelv1.DrawFloatRequest{To: r.key.String(), Amount: uint64(w.cents(pick(w, 50, 300))), Order: order.String()}
		_, _ = call(n.host, func() (any, error) { return n.inline.DrawFloat(n.within(gateTimeout), draw) })
	}
}

// leaveUnseen has riders force out all their money while the operator is cut off, and go on tapping.
func (w *world) leaveUnseen() {
	w.cutOffOperator()
	for _, r := range w.riders {
		if w.chance(0.5) {
			w.postAside(w.encodeForQueue(w.sign(r, protocol.KindBurn, r, protocol.Everything)))
		}
	}
}

// refund pays back a recent request of somebody's, whatever became of it.
func (w *world) refund(r *rider) {
	payer := pick(w, w.riders...)
	if len(payer.signed) == 0 {
		return
	}
	sale := w.recentRequest(payer).Nonce.Order()
	request, err := protocol.NewRefund(payer.key, w.cents(40), sale, w.nonceFor(r, protocol.KindPay), w.fork.height()+protocol.DefaultLifetime)
	w.must(err)
	if signed := w.signAs(r, request); w.chance(0.3) {
		w.postAside(w.encodeForQueue(signed))
	} else {
		w.tap(signed)
	}
}

// forced returns what its payer signs to force a tap, once the queue takes only the forced kinds. Now and then
// she uses the same try, or someone offers the queue the tap itself.
func (w *world) forced(tap *protocol.Request) *protocol.Request {
	if !tap.Kind.OnRollup() || tap.Forced || !w.fork.tip().model.Mandate().TakesForcedKinds() || w.chance(0.1) {
		return tap
	}
	request := *tap
	request.Forced = true
	if w.chance(0.9) {
		request.Nonce = request.Nonce.Order().Try(min(request.Nonce.Try()+1, protocol.Tries-1))
	}
	everyone := slices.Concat(w.riders, w.crowd.members)
	return w.signAs(everyone[slices.IndexFunc(everyone, func(r *rider) bool { return r.key == tap.From })], request)
}

// checkReserve requires that the float could pay every guarantee that no fixed block holds. After a fallback it may have paid some already.
func (w *world) checkReserve(m *machine.Machine) {
	var promised protocol.Amount
	for _, p := range w.verdicts.open {
		if w.excepted(p.height) {
			return
		}
		if p.guaranteed {
			promised += p.request.Amount
		}
	}
	float, _ := m.Account(&protocol.FloatKey) // one that is not open has nothing
	w.require(promised <= float.Balance, "P7: %v is guaranteed, and the float has %v", promised, float.Balance)
}
