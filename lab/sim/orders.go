package sim

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	wallets "github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// orders is the observer's book of P12.
type orders struct {
	paidBy   map[purchase][]protocol.Signature // on any fork
	declines []decline
	// whileQueued has the refusals that no batch records, of requests that the queue had by then.
	whileQueued []decline
	minedAt     map[protocol.Signature]time.Duration // when a block last queued each request
}

type purchase struct {
	payer protocol.Key
	order protocol.Order
}

// decline is a try that the sequencer has said will not be charged.
type decline struct {
	request *protocol.Request
	code    protocol.Code
	height  protocol.Height // of the base chain when it was given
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
	drawing := wallets.Drawing{OrdersOn: true, Last: r.runs[kind.OnRollup()], Height: height, Opening: w.openingOf(r), Random: w.random.Uint32()}
	nonce := wallets.Draw(drawing).Try(0)
	r.runs[kind.OnRollup()] = new(nonce.Order())
	return nonce
}

// openingOf returns the height below which the opening of a rider's account closed its orders, once that is processed.
func (w *world) openingOf(r *rider) *protocol.Height {
	if slices.Contains(w.genesis.Keys[:len(w.genesis.Balances)], r.key) {
		return new(protocol.Height(0))
	}
	for _, entry := range w.fork.executed {
		if entry.Request.Kind == protocol.KindDeposit && entry.Request.To == r.key {
			return new(entry.Height + w.params.Depths.Finality)
		}
	}
	return nil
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

// noteRefusal takes a tap's failure as it leaves a replica, whether or not it arrives.
func (w *world) noteRefusal(request *protocol.Request, code protocol.Code) {
	switch code {
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined, protocol.UnknownAccount, protocol.Expired:
		if request.Nonce.IsTry() {
			w.reach("try refused as " + string(code))
		}
		if request.Nonce.IsTry() || code == protocol.Expired {
			w.orders.declines = append(w.orders.declines, decline{request: request, code: code, height: w.fork.height()})
		}
	}
}

// newsTime is how long a replica may go on refusing a request without having heard of the block that queued it.
const newsTime = 15 * time.Second

// noteUnrecorded is noteRefusal for those that bind only their attempt.
func (n *sequencerNode) noteUnrecorded(purpose ordering.Purpose, request *protocol.Request, code protocol.Code) {
	plainDecline := !request.Nonce.IsTry() && (code == protocol.InsufficientFunds || code == protocol.BelowFee || code == protocol.UnknownAccount)
	if !plainDecline && code != protocol.UnknownPayee && code != protocol.TooOld {
		return
	}
	holds := func(f *frame) bool {
		return slices.ContainsFunc(f.model.Queue, func(e protocol.Entry) bool { return e.Request.Signature == request.Signature })
	}
	if holds(n.fork.known[n.inline.Tip().Hash()]) || holds(n.fork.tip()) && n.now > n.orders.minedAt[request.Signature]+newsTime {
		n.reach("queued request refused")
		n.tell("%s, at block %d and level %d, refuses the queued %v as %s; an admit: %v",
			n.name, n.inline.Tip().Height, n.inline.Level(), request.ID(n.genesis.Chain), string(code), purpose == ordering.Admit)
		n.orders.whileQueued = append(n.orders.whileQueued, decline{request: request, code: code, height: n.fork.height()})
	}
}

// checkDeclines requires that no fork charges a declined try, but for P7's exceptions. With those, only the queue or
// a batch from before the decline may. Nothing excuses the charge of a request that was called expired, or refused while it was queued.
func (w *world) checkDeclines() {
	for _, d := range w.orders.whileQueued {
		if effect := w.fork.effects[d.request.Signature]; effect.queuedAt > 0 {
			w.require(false, "P12: %v was queued, was refused as %s in block %d, and is charged in block %d", d.request.ID(w.genesis.Chain), string(d.code), d.height, effect.height)
		}
	}
	for _, d := range w.orders.declines {
		effect, took := w.fork.effects[d.request.Signature]
		if !took {
			continue
		}
		forced := effect.queuedAt > 0
		excused := forced && w.excepted(d.height) ||
			w.excepted(d.height) && w.readiness.sealedAt[effect.batch] < w.readiness.rebasedAt && w.readiness.sealedAt[effect.batch] <= d.height
		if !excused || d.code == protocol.Expired {
			w.require(false, "P12: %v was refused as %s in block %d, and is charged in block %d", d.request.ID(w.genesis.Chain), string(d.code), d.height, effect.height)
		}
	}
}

// showDeclined is whoever kept a refused ticket, and presents it again.
func (w *world) showDeclined(*rider) {
	declines := w.orders.declines
	for _, r := range w.verdicts.refusals[max(0, len(w.verdicts.refusals)-16):] {
		declines = append(declines, decline{request: r.request})
	}
	if len(declines) == 0 {
		return
	}
	request := pick(w, declines[max(0, len(declines)-16):]...).request
	if w.chance(0.3) {
		w.postAside(w.encodeForQueue(request))
	} else {
		w.tap(request)
	}
}
