package base

import (
	"errors"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This is the fuzzer's part about orders, appointments and the level. No history is long enough for an order to age.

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
	mandate := g.model.tip().mandate
	signer := g.signerOr(mandate.Owner)
	epoch := mandate.Epoch + oneOf[uint64](g.Rand, 1, 1, 1, 1, 0, 2)
	tx := protocol.NewAppointment(g.model.genesis.Chain, signer, epoch, oneOf(g.Rand, appointees...).Key(), oneOf(g.Rand, appointees...).Key())
	g.model.signers[tx.ID] = signer.Key()
	return tx
}

func (m *model) appoint(s *modelState, tx *protocol.Tx) error {
	a := tx.Appointment
	switch {
	case m.level != level.Orders:
		return errors.New("the group is at level 1")
	case a.Epoch != m.tip().mandate.Epoch+1 || s.mandate.Height == s.block.Height:
		return errors.New("its epoch is not the next, or the block has another")
	case m.signers[tx.ID] != s.mandate.Owner || a.Owner == a.Sequencer:
		return errors.New("the owner did not sign it, or it names no cold key")
	}
	if a.Epoch == 1 {
		s.mandate.OrdersFrom = s.block.Height + 1
	}
	s.mandate = protocol.Mandate{Epoch: a.Epoch, Sequencer: a.Sequencer, Owner: a.Owner, Height: s.block.Height, OrdersFrom: s.mandate.OrdersFrom, Version5From: protocol.Never}
	return nil
}

// isOutOfForce reports whether a nonce is a try that cannot run at some time.
func (s *modelState) isOutOfForce(nonce protocol.Nonce, time protocol.Height) bool {
	return nonce >= 1<<63 && (time < s.mandate.OrdersFrom || protocol.Height(nonce<<1>>34) > time+128)
}

// decline uses a try and the earlier ones of its order, and does nothing for a plain nonce.
func (m *model) decline(s *modelState, r *protocol.Request, why protocol.Code) protocol.Code {
	if sender := s.rollup[r.From]; r.Nonce >= 1<<63 {
		sender.tries = sender.tries.using(r.Nonce&^31-1<<63, r.Nonce+1-1<<63)
		s.rollup[r.From] = sender.paying(0, m.genesis.Params.Fees)
		s.usedTries = append(s.usedTries, len(s.receipts))
	}
	return why
}

// listedGaps returns those of both windows, as the gaps hash has them.
func (a modelAccount) listedGaps() []protocol.Gap {
	listed := slices.Clone(a.plain.gaps)
	for _, gap := range a.tries.gaps {
		listed = append(listed, protocol.Gap{From: 1<<63 + gap.From, To: 1<<63 + gap.To})
	}
	if a.tries.next > 0 {
		listed = append(listed, protocol.Gap{From: 1<<63 + a.tries.next, To: math.MaxUint64})
	}
	return listed
}

func (f *fuzzer) raiseLevel() {
	f.model.level = level.Orders
	f.apply(machine.RaiseCommand{}.Encode())
}

// checkMandates checks what GetChain and SubscribeQueue would say.
func (f *fuzzer) checkMandates() {
	v := f.twin.Machine().View()
	if v.Mandates.Tip() != f.model.tip().mandate || v.Mandates.Final() != f.model.below(64).mandate {
		f.fail("the mandates are %+v, and should go from %+v to %+v", v.Mandates, f.model.tip().mandate, f.model.below(64).mandate)
	}
	for _, depth := range []protocol.Height{0, 40, 41} {
		page := &api.QueuePage{Through: v.Tip.Height.Minus(depth)}
		if got, want := rpc.ParseOrdersFrom(page.Message(v).OrdersFrom), f.model.below(max(depth, 40)).mandate.OrdersFrom; got != want {
			f.fail("the queue through block %d has orders from %d, not %d", page.Through, got, want)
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
	for _, position := range s.usedTries {
		if verdict := s.receipts[position]; verdict.id == id && (got.GetPosition() != uint64(position) || got.Failure != string(verdict.failure)) {
			f.fail("the follower says %v, and the try was used at position %d", got, position)
		}
	}
	if got.Failure != "" && (got.Amount != 0 || got.Requested != uint64(r.Amount) || got.Failure != string(s.receipts[got.GetPosition()].failure)) {
		f.fail("the follower says %v of a request for %d that failed", got, r.Amount)
	}
	block := got.BatchHeight
	if got.QueueHeight != nil {
		block = got.QueueHeight
	}
	var order string
	var try uint32
	if r.Nonce >= 1<<63 && protocol.Height(*block) >= s.mandate.OrdersFrom {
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
	wasDeclined := func(r modelReceipt) bool { return r.failure == protocol.Declined }
	lacks := f.orders != nil && (s.mandate.Epoch < 2 || !slices.ContainsFunc(s.receipts, wasDeclined))
	if lacks && s.block.Height > 4*fuzzedBlocks {
		f.fail("the epoch is still %d, or no try has been declined", s.mandate.Epoch)
	}
	return lacks
}
