package office

import (
	"context"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N564.
func TestAFareThatThePayeeHasRefundedIsNotRefundedAgain(t *testing.T) {
	expectOneRefundAfterThePayees(t, protocol.KindPay)
}

// N1477.
func TestAFareThatThePayeeHasRefundedByAWithdrawalIsNotRefundedAgain(t *testing.T) {
	expectOneRefundAfterThePayees(t, protocol.KindBurn)
}

func expectOneRefundAfterThePayees(t *testing.T, kind protocol.Kind) {
	w := newWorld(t)
	w.terms.Payee = rider(9).Key()
	w.restart()
	w.pass(0)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(0)
	w.pass(100)
	order := protocol.NewOrder(keptOut.Nonce.Order().Height(), amends.Number(keptOut.ID(w.office.chain)))
	w.execute(protocol.Request{Kind: kind, From: keptOut.To, To: keptOut.From, Amount: keptOut.Amount, Nonce: order.Try(0), Expiry: keptOut.Expiry})
	w.pass(43_300)
	w.pass(2 * refundLife)
	if balance := w.balances[keptOut.From]; balance != 100_00 {
		t.Errorf("after one fare and its refund she has %v", balance)
	}
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}

// flooded is a follower that has more payments with one number than a client will take.
type flooded struct {
	*world
	number uint32
}

func (f flooded) FindPayments(ctx context.Context, search client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	if search.Order.Number() == f.number {
		return nil, protocol.TooLarge
	}
	return f.world.FindPayments(ctx, search)
}

// N565.
func TestARiderWhoFloodsHerOwnAmendsHoldsUpNobodyElses(t *testing.T) {
	for _, owing := range []bool{false, true} {
		for flooder := range 2 { // so that she comes first in one of the runs
			w := newWorld(t)
			for n := range 2 {
				ticket := w.ticket(n)
				if n == flooder {
					w.office.config.Follower = flooded{w, amends.Number(ticket.ID(w.office.chain))}
				}
				if owing {
					w.upload(0, w.record(gate.OpenedAtRisk, ticket, ""), w.record(gate.Passed, ticket, ""), w.record(gate.Settled, ticket, protocol.Spent))
				} else {
					w.journal(0, ticket, gate.Sent, gate.Shut)
					w.execute(ticket)
				}
			}
			w.pass(0)
			w.pass(43_300)
			for n := 0; owing && n < 2; n++ {
				w.execute(w.pay(n, w.expectStanding(n, Owing).Debts[0].RepayOrder))
			}
			w.pass(2 * refundLife)
			honest := 1 - flooder
			w.expectStanding(honest, Good)
			if balance := w.balances[rider(honest).Key()]; !owing && balance != 100_00 {
				t.Errorf("rider %d was kept out, and has %v", honest, balance)
			}
		}
	}
}

// owe gives rider 0 a debt, and returns it as her wallet is shown it.
func (w *world) owe() Debt {
	ridden := w.ticket(0)
	w.upload(0, w.record(gate.OpenedAtRisk, ridden, ""), w.record(gate.Passed, ridden, ""))
	w.balances[rider(0).Key()] = 0
	w.pass(0)
	w.pass(protocol.DefaultLifetime + 200)
	w.balances[rider(0).Key()] = 100_00
	return w.debt()
}

func (w *world) debt() Debt { return w.expectStanding(0, Owing).Debts[0] }

func (w *world) expectOneRepayment() {
	w.Helper()
	w.pass(2 * protocol.FinalityDepth)
	w.expectStanding(0, Good)
	if balance := w.balances[rider(0).Key()]; balance != 100_00-testFare {
		w.Errorf("after repaying one fare she has %v", balance)
	}
}

// N770.
func TestTwoDevicesRepayADebtOnceHoweverFarApartTheyAsked(t *testing.T) {
	for _, restored := range []bool{false, true} {
		w := newWorld(t)
		first := w.owe()
		w.pass(1)
		backup := w.restart()
		w.pass(5_000)
		if restored {
			w.dir = backup
			w.restart()
			w.pass(1)
		}
		second := w.debt()
		w.execute(w.pay(0, first.RepayOrder))
		w.pass(1) // so that the bytes differ
		w.execute(w.pay(0, second.RepayOrder))
		w.expectOneRepayment()
	}
}

// trailing is a follower that has stopped, as the base chain goes on while a wallet is answered.
type trailing struct {
	*world
	order protocol.Order // which is paid meanwhile
}

func (f trailing) NoncesAndHeight(ctx context.Context, key protocol.Key) (protocol.Nonces, protocol.Height, error) {
	f.execute(f.pay(0, f.order))
	f.height += protocol.MaxReorgDepth
	return f.world.NoncesAndHeight(ctx, key)
}

func (f trailing) FindPayments(context.Context, client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error) {
	return &kestrelv1.FindPaymentsResponse{Height: uint64(f.height - protocol.MaxReorgDepth - 1)}, nil
}

// N770.
func TestADebtGetsAnotherOrderOnlyOnceItsOwnIsClosedForGoodAndUnpaid(t *testing.T) {
	w := newWorld(t)
	first := w.owe()
	w.setWindow(rider(0).Key(), protocol.OrdersClosedBelow(w.height))
	w.pass(protocol.MaxReorgDepth - 1)
	if w.debt().RepayOrder != first.RepayOrder {
		t.Fatal("a reorg could yet open the first order again")
	}
	w.pass(2)
	second := w.debt()
	if second.RepayOrder == first.RepayOrder {
		t.Fatal("she is given an order that her account has forgotten")
	}

	w.office.config.Base = trailing{w, second.RepayOrder}
	w.office.config.Follower = trailing{w, second.RepayOrder}
	if order := w.debt().RepayOrder; order != first.RepayOrder && order != second.RepayOrder { // both are closed
		t.Fatal("the order was taken for unpaid on the word of a follower that is behind")
	}
	w.office.config.Base = w
	w.office.config.Follower = w
	w.expectOneRepayment()
}

// N771.
func TestTheOfficeRefundsNothingWhileThePayeesRefundCanStillRun(t *testing.T) {
	w := newWorld(t)
	w.terms.Payee = rider(9).Key()
	w.restart()
	w.pass(0)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	sale := amends.Sale{ID: keptOut.ID(w.office.chain), Block: w.height, Expiry: keptOut.Expiry}
	byHand := protocol.Request{Kind: protocol.KindPay, From: keptOut.To, To: keptOut.From, Amount: keptOut.Amount, Nonce: sale.RefundOrder().Try(0), Expiry: sale.RefundExpiry()}
	w.pass(0)
	w.pass(byHand.Expiry - w.height)
	for w.clockAt(w.height+1) <= byHand.Expiry { // it is confirmed, and is posted as late as it can be
		w.pass(1)
	}
	w.execute(byHand)
	w.pass(2 * refundLife)
	w.pass(2 * refundLife)
	if balance := w.balances[keptOut.From]; balance != 100_00 {
		t.Errorf("after one fare and its refund she has %v", balance)
	}
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}

// N773.
func TestBooksFromABackupRefundNothingWhileALostRefundCanStillRun(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	w.pass(0)
	backup := w.restart()
	w.pass(0)
	operator := &hoarder{world: w}
	w.office.config.Operator = operator
	w.pass(43_400)
	if len(operator.kept) != 1 {
		t.Fatalf("%d refunds have been sent", len(operator.kept))
	}
	lost := operator.kept[0]

	w.dir = backup
	w.restart()
	w.pass(1)
	for w.clockAt(w.height+untilFinal) <= lost.Expiry {
		w.pass(untilFinal)
	}
	w.execute(lost)
	w.pass(2 * refundLife)
	if balance := w.balances[keptOut.From]; balance != 100_00 {
		t.Errorf("after one fare and its refund she has %v", balance)
	}
	w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
}
