package sim

import (
	"slices"

	wallets "github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// orders is the observer's book of P12.
type orders struct {
	paidBy map[purchase][]protocol.Signature // on any fork
}

type purchase struct {
	payer protocol.Key
	order protocol.Order
}

// nonceFor returns that of a new purchase. Some wallets are old, and count plain nonces for ever.
func (w *world) nonceFor(r *rider, kind protocol.Kind) protocol.Nonce {
	height := w.fork.height()
	final := w.fork.frames[w.params.Eligible(height)].model
	if final.Mandate().OrdersFrom == protocol.Never || w.chance(w.plainShare) {
		r.nonce++
		return r.nonce
	}
	switch w.random.IntN(10) {
	case 0:
		w.reach("bill")
		r.runs[kind.OnRollup()] = nil
		return protocol.NewOrder(height.Minus(w.blocksUpTo(w.params.Deadline)), w.random.Uint32()).Try(0)
	case 1: // a phone with no signal guesses low
		height = height.Minus(w.blocksUpTo(2 * w.params.Deadline))
	case 2: // and one whose clock is fast, high
		height += w.blocksUpTo(pick(w, w.params.Depths.Finality, protocol.OrderLead))
	}
	drawing := wallets.Drawing{Last: r.runs[kind.OnRollup()], Height: height, Opening: w.openingOf(r), Random: w.random.Uint32()}
	nonce := wallets.Draw(drawing).Try(0)
	r.runs[kind.OnRollup()] = new(nonce.Order())
	return nonce
}

// openingOf returns the height below which the opening of a rider's account closed its orders, once that is processed.
func (w *world) openingOf(r *rider) *protocol.Height {
	if w.isOpenAtGenesis(r.key) {
		return new(protocol.Height(0))
	}
	for _, entry := range w.fork.executed {
		if entry.Request.Kind == protocol.KindDeposit && entry.Request.To == r.key {
			return new(entry.Height + w.params.Depths.Finality)
		}
	}
	return nil
}

func (w *world) isOpenAtGenesis(key protocol.Key) bool {
	return slices.Contains(w.genesis.Keys[:len(w.genesis.Balances)], key)
}

func (w *world) blocksUpTo(limit protocol.Height) protocol.Height {
	return protocol.Height(w.random.Uint64N(uint64(limit) + 1))
}

// nextTry signs a recent request again, as "Try again" does whatever became of it.
func (w *world) nextTry(r *rider) *protocol.Request {
	request := *w.recentRequest(r)
	request.Nonce = request.Nonce.Order().Try(min(request.Nonce.Try()+1, protocol.Tries-1))
	request.Expiry = w.fork.height() + protocol.DefaultLifetime
	return w.signAs(r, request)
}

// noteCharge requires that an order is charged to a key at most once on a fork.
func (w *world) noteCharge(r *protocol.Request) {
	if !r.Nonce.IsTry() || !r.Kind.OnRollup() {
		return
	}
	w.reach("order paid")
	if r.Nonce.Try() > 0 {
		w.reach("order paid by a later try")
	}
	this := purchase{r.From, r.Nonce.Order()}
	for _, other := range w.orders.paidBy[this] {
		_, stands := w.fork.effects[other]
		w.require(!stands, "P12: %v is charged twice", this.order)
	}
	w.orders.paidBy[this] = append(w.orders.paidBy[this], r.Signature)
}

// showDeclined is whoever kept a refused ticket, and presents it again.
func (w *world) showDeclined(*rider) {
	refusals := w.verdicts.refusals
	if len(refusals) == 0 {
		return
	}
	request := pick(w, refusals[max(0, len(refusals)-16):]...).request
	if w.chance(0.3) {
		w.postAside(w.encodeForQueue(request))
	} else {
		w.tap(request)
	}
}
