package base

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This is the fuzzer's part about orders and appointments. No history is long enough for an order to age.

// appointees are the keys that may become the sequencer's or the owner's.
var appointees = []protocol.Signer{operator, coldKey, successor, stranger}

func appointee(key protocol.Key) protocol.Signer {
	return appointees[slices.IndexFunc(appointees, func(s protocol.Signer) bool { return s.Key() == key })]
}

// try returns another try of one of a rider's last orders, or one of the next order, or of a new one.
func (g *traffic) try(rider protocol.Key) protocol.Nonce {
	own := g.orders[rider]
	height := (g.model.tip().block.Height + oneOf[protocol.Height](g.Rand, 0, 64, 64, 128, 129, 192, 193, 194)).Minus(64)
	order := protocol.NewOrder(height, g.Uint32())
	if len(own) > 0 {
		order = oneOf(g.Rand, order, own[len(own)-1].Next(), own[len(own)-1], oneOf(g.Rand, own[max(0, len(own)-30):]...))
	}
	g.orders[rider] = append(own, order)
	return order.Try(oneOf(g.Rand, 0, 0, 0, 1, 1, 2, 31))
}

// signerOr returns the one who has a key, but now and then another.
func (g *traffic) signerOr(key protocol.Key) protocol.Signer {
	if g.orders != nil && g.IntN(8) == 0 {
		return oneOf(g.Rand, appointees...)
	}
	return appointee(key)
}

func (g *traffic) appointment() *protocol.Tx {
	mandate := g.model.tip().Mandate()
	signer := g.signerOr(mandate.Owner)
	epoch := mandate.Epoch + oneOf[uint64](g.Rand, 1, 1, 1, 1, 0, 2)
	sign := protocol.NewAppointment
	if g.version5 && g.IntN(4) > 0 {
		sign = protocol.NewUpgrade
	}
	return sign(g.model.genesis.Chain, signer, epoch, oneOf(g.Rand, appointees...).Key(), oneOf(g.Rand, appointees...).Key())
}

// raiseLevel puts in the command of older logs, which must change nothing.
func (f *fuzzer) raiseLevel() {
	f.apply(machine.RaiseCommand{}.Encode())
}

// checkMandates checks what GetChain and SubscribeQueue would say.
func (f *fuzzer) checkMandates() {
	v := f.twin.Machine().View()
	if v.Mandates.Tip() != f.model.tip().Mandate() || v.Mandates.Final() != f.model.below(64).Mandate() {
		f.fail("the mandates are %+v, and should go from %+v to %+v", v.Mandates, f.model.tip().Mandate(), f.model.below(64).Mandate())
	}
	for _, depth := range []protocol.Height{0, 40, 41} {
		page := &api.QueuePage{Through: v.Tip.Height.Minus(depth)}
		if got, want := rpc.ParseOrdersFrom(page.Message(v).OrdersFrom), f.model.below(max(depth, 40)).Mandate().OrdersFrom; got != want {
			f.fail("the queue through block %d has orders from %d, not %d", page.Through, got, want)
		}
		if got, want := rpc.ParseOrdersFrom(page.Message(v).Version5From), f.model.below(max(depth, 40)).Mandate().Version5From; got != want {
			f.fail("the queue through block %d has version 5 from %d, not %d", page.Through, got, want)
		}
	}
}

// checkReceipt checks the follower's status of a request that has been run.
func (f *fuzzer) checkReceipt(id protocol.Hash, got *kestrelv1.Receipt) {
	s := f.model.tip()
	r := f.model.signed[id]
	if r == nil {
		return
	}
	outcomes := s.Rollup.Outcomes
	for _, position := range s.Rollup.UsedTries {
		if s.Rollup.IDs[position] == id && !s.wasCovered(id) && (got.GetPosition() != uint64(position) || got.Failure != string(outcomes[position].Failure)) {
			f.fail("the follower says %v, and the try was used at position %d", got, position)
		}
	}
	if got.Failure != "" && (got.Amount != 0 && !outcomes[got.GetPosition()].Covered || got.Requested != uint64(r.Amount) || got.Failure != string(outcomes[got.GetPosition()].Failure)) {
		f.fail("the follower says %v of a request for %d that failed", got, r.Amount)
	}
	block := got.BatchHeight
	if got.QueueHeight != nil {
		block = got.QueueHeight
	}
	var order string
	var try uint32
	if r.Nonce >= 1<<63 && protocol.Height(*block) >= s.Mandate().OrdersFrom {
		order = protocol.Order(r.Nonce &^ 31).String()
		try = uint32(r.Nonce & 31)
	}
	if got.Order != order || got.Try != try {
		f.fail("the follower says %v, and not try %d of order %q", got, try, order)
	}
}

// lacksOrders reports whether a history that is about orders must go on, since it has proved nothing about them yet.
func (f *fuzzer) lacksOrders() bool {
	s := f.model.tip()
	wasDeclined := func(o oracle.Outcome) bool { return o.Failure == protocol.Declined }
	lacks := f.orders != nil && (s.Mandate().Epoch < 2 || !slices.ContainsFunc(s.Rollup.Outcomes, wasDeclined))
	if lacks && s.block.Height > 4*fuzzedBlocks {
		f.fail("the epoch is still %d, or no try has been declined", s.Mandate().Epoch)
	}
	return lacks
}
