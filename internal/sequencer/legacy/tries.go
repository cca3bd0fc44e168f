package legacy

import (
	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A try that fails for want of money is posted, and the chain then refuses it and the earlier tries of its order.
// Until that is final, one of these holds of every try that a gate was told is declined (journal/decisions/111):
//
//   - it is used in the unsafe state;
//   - a rebase has undone that and not yet reached it, and no tap is answered;
//   - a rebase found that it would no longer fail, and so could not post it. It is in Machine.withheld.
//
// A try that was confirmed stays in the batches through any rebase, even if it now fails. So
// a drop that is final is a fact of the chain, which old disks cannot undo.

// maxWithheld is how many writes that book holds, beyond all that the largest rebase could have made.
const maxWithheld = 1 << 18

// withheldDeclines has, for an order, how many of its first tries are declined though the chain may not say so.
type withheldDeclines struct {
	bounded.Map[sendersOrder, uint8]
	// signedLater is an expiry that none of those declines can have reached, or 0 if that is not known.
	// A try that lives so long was signed since, as by another device, and has been declined to nobody.
	signedLater protocol.Height
}

type sendersOrder struct {
	sender protocol.Key
	order  protocol.Order
}

func newWithheldDeclines() withheldDeclines {
	return withheldDeclines{Map: bounded.NewMap[sendersOrder, uint8](maxWithheld)}
}

func (w *withheldDeclines) add(try *protocol.Request) {
	if !w.covers(try) {
		w.Push(sendersOrder{try.From, try.Nonce.Order()}, uint8(try.Nonce.Try()+1))
	}
}

func (w *withheldDeclines) covers(try *protocol.Request) bool {
	if w.signedLater > 0 && try.Expiry >= w.signedLater {
		return false
	}
	return try.Nonce.Try() < int(w.Get(sendersOrder{try.From, try.Nonce.Order()}))
}

// capture returns a function that writes the book as it is now, from any goroutine.
func (w *withheldDeclines) capture(at level) func(*codec.Writer) {
	limit := w.Limit()
	signedLater := w.signedLater
	writes := w.History()
	return func(out *codec.Writer) {
		out.Len(limit)
		out.Len(writes.Len())
		for each := range writes.All {
			out.Fixed(each.Key.sender[:])
			out.Uint(uint64(each.Key.order))
			out.Uint(uint64(each.Value))
		}
		if at > level2 {
			out.Uint(uint64(signedLater))
		}
	}
}

// read fills a book that is empty.
func (w *withheldDeclines) read(r *codec.Reader, at level) {
	w.Grow(int(r.Uint()))
	for range r.Each {
		of := sendersOrder{r.Key(), protocol.Order(r.Uint())}
		w.Push(of, uint8(r.Uint()))
	}
	if at > level2 {
		w.signedLater = r.Height()
	}
}

// failures has the places, among a batch's requests, of those that moved no money.
type failures struct {
	tries []int // authentic tries that were judged: declines, and drops
	void  []int // all others. Only an adopted batch has any, and they may well be forged
}

func (f *failures) add(place int, nonce protocol.Nonce, failure protocol.Code) {
	switch failure {
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined, protocol.NonceUsed, protocol.Expired:
		if nonce.IsTry() {
			f.tries = append(f.tries, place)
			return
		}
	}
	f.void = append(f.void, place)
}

// addFailed puts a try that has just failed in the open batch.
func (m *Machine) addFailed(op *protocol.Op, failure protocol.Code) {
	m.openFailed.add(m.open.Shape().Requests, op.Nonce, failure)
	m.add(op)
}

// isTry is false at the released level, where such a nonce is only too high.
func (m *Machine) isTry(request *protocol.Request) bool {
	return request.Nonce.IsTry() && m.level > level1
}

// startOrders tells both states the height from which orders run.
func (m *Machine) startOrders(from protocol.Height) {
	m.unsafeState.StartOrders(from)
	m.finalized.startOrders(from)
}

// holdBack returns the answer to a try that must not be offered to the state, if this is one.
func (m *Machine) holdBack(tap *Tap, id protocol.Hash, now protocol.Height, crowded bool) protocol.Code {
	if m.unsafeState.OrdersFrom() == protocol.Never {
		return protocol.TooEarly // a wallet may have seen the appointment before the machine has
	}
	if m.mayRevive(tap, id) {
		return protocol.OutcomeUnknown
	}
	withheld := m.withheld.covers(&tap.Request)
	if !withheld && !crowded {
		return ""
	}
	_, receipt := m.unsafeState.Preview(&tap.Request, now)
	switch {
	case withheld && receipt.Failure == "":
		return protocol.Declined
	case crowded && receipt.UsedTry:
		return protocol.BacklogFull
	}
	return ""
}

// mayRevive reports whether another rebase could yet charge a dropped try, so that no refusal of this tap would
// be true. One whose order is closed may lie inside a checkpoint, and a gateway asks a follower about that.
func (m *Machine) mayRevive(tap *Tap, id protocol.Hash) bool {
	switch d := m.dropped.Get(id); d.failure {
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined:
		return tap.Request.Nonce.IsTry() && m.isProvisional(d) && (tap.Purpose == Collect || tap.Attempt == d.admittedBy)
	}
	return false
}

// confirmAgain runs a try that was once confirmed, and posts it whatever comes of that.
func (m *Machine) confirmAgain(try *protocol.Request, op *protocol.Op, id protocol.Hash) {
	_, receipt := m.unsafeState.PreviewBetween(m.partiesOf(try), try, 0)
	if receipt.Failure == "" || m.isExecuted(id) {
		m.collect(try, id, 0)
		return
	}
	m.markDropped(id, drop{failure: receipt.Failure, instead: m.Head().Number + 1, sender: op.From, nonce: op.Nonce})
	m.repost(op)
}

// failAgain takes a try that had failed in an abandoned batch, on whose strength gates may have been told of a decline.
func (m *Machine) failAgain(try *protocol.Request, op *protocol.Op, id protocol.Hash) {
	_, receipt := m.unsafeState.Preview(try, 0)
	if !receipt.UsedTry {
		if m.level > level2 {
			m.withheld.signedLater = max(m.highest+protocol.MaxTapLifetime, m.losses.lastExpiry) + 1
			m.traceUndone(try, m.withheld.signedLater-1)
		}
		m.withheld.add(try)
	}
	if dropped := m.dropped.Get(id); dropped.failure != "" && m.isProvisional(dropped) {
		m.confirmAgain(try, op, id)
	} else if receipt.UsedTry {
		m.repost(op)
	}
}

// repost executes an abandoned operation that is known to fail, and puts it in the open batch.
func (m *Machine) repost(op *protocol.Op) {
	op.Attempt = 0
	var failure protocol.Code
	m.unsafeState.Apply(op, false, func(r rollup.Receipt) { failure = r.Failure })
	m.addFailed(op, failure)
}

func (m *Machine) isExecuted(id protocol.Hash) bool {
	_, found := m.executed.find(id)
	return found
}
