package office

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestOnlyAFinalSuccessIsPaid(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(1).Key()] = 0
	tickets := []protocol.Request{w.ticket(0), w.ticket(1)}
	for _, ticket := range tickets {
		w.journal(0, ticket, gate.Sent, gate.Opened, gate.Passed)
	}
	w.pass(untilFinal - 10)
	for _, ticket := range tickets {
		w.execute(ticket)
	}
	w.pass(20)
	w.expect(Figures{Unsettled: fares(2)})
	w.pass(untilFinal)
	w.expect(Figures{Paid: fares(1), Owed: fares(1)})
}

// stalled is a follower that stopped at a height, before any fare ran.
type stalled struct {
	*world
	at protocol.Height
}

func (s stalled) Statement(context.Context, *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error) {
	return &kestrelv1.GetStatementResponse{Period: &kestrelv1.StatementPeriod{ClosingHeight: uint64(s.at - protocol.FinalityDepth)}}, nil
}

func (stalled) Look(_ context.Context, questions ...client.OrderQuestion) []client.OrderAnswer {
	return slices.Repeat([]client.OrderAnswer{{State: client.OrderOpen}}, len(questions))
}

func TestAStalledFollowerMakesNobodyOwe(t *testing.T) {
	w := newWorld(t)
	w.office.clerk.Follower = stalled{w, w.height}
	w.office.config.Orders = stalled{w, w.height}
	ticket := w.ticket(0)
	w.journal(0, ticket, gate.OpenedAtRisk, gate.Passed)
	w.pass(1)
	w.execute(ticket)
	w.pass(44_000)
	w.expect(Figures{Unsettled: fares(1)})
	w.office.clerk.Follower = w
	w.pass(1)
	w.expect(Figures{Paid: fares(1)})
}

// hoarder is an operator that keeps what it is sent, and gives no verdict.
type hoarder struct {
	*world
	kept []protocol.Request
}

func (h *hoarder) Send(request []byte, _ time.Time, done func(protocol.Position, error)) {
	h.kept = append(h.kept, must(protocol.DecodeRequest(h.terms.Chain, request)))
	done(0, protocol.OutcomeUnknown)
}

func TestARefundIsNotSignedAgainWhileItCanRun(t *testing.T) {
	w := newWorld(t)
	keptOut := w.ticket(0)
	w.journal(0, keptOut, gate.Sent, gate.Shut)
	w.execute(keptOut)
	operator := &hoarder{world: w}
	w.office.config.Operator = operator
	w.pass(0)
	w.pass(43_300)
	w.pass(100)
	w.pass(100)
	for _, refund := range operator.kept {
		w.execute(refund)
	}
	if balance := w.balances[rider(0).Key()]; balance != 100_00 || len(operator.kept) < 2 {
		t.Errorf("after one fare, and a refund that was sent %d times, she has %v", len(operator.kept), balance)
	}
}

func TestAQueuedBurnTakesStandingAway(t *testing.T) {
	w := newWorld(t)
	w.queue = append(w.queue, protocol.Entry{Height: w.height + 1, Request: protocol.Request{Kind: protocol.KindBurn, From: rider(0).Key(), Amount: 1}})
	w.pass(1)
	w.expectStanding(0, Exiting)
}

type answers []client.OrderAnswer

func (a answers) Look(_ context.Context, questions ...client.OrderQuestion) []client.OrderAnswer {
	return slices.Repeat(a, len(questions))
}

func TestATicketIsADebtBeforeItExpiresOnlyOnTheChainsLastWord(t *testing.T) {
	to := func(key protocol.Signer) *client.Payment {
		return &client.Payment{Kind: protocol.KindPay, To: key.Key()}
	}
	for _, c := range []struct {
		answer client.OrderAnswer
		owed   int64
	}{
		{client.OrderAnswer{Err: protocol.OutcomeUnknown, Closed: true}, 0},
		{client.OrderAnswer{State: client.OrderPruned, Final: true}, 0},
		{client.OrderAnswer{State: client.OrderOpen, PostedNext: 1}, 0},
		{client.OrderAnswer{State: client.OrderOpen, Next: 1}, 1},
		{client.OrderAnswer{State: client.OrderForgotten, Final: true}, 1},
		{client.OrderAnswer{State: client.OrderPaid, Paid: to(rider(9))}, 0},
		{client.OrderAnswer{State: client.OrderPaid, Paid: to(rider(9)), Final: true}, 1},
		{client.OrderAnswer{State: client.OrderPaid, Paid: to(agencyKey), Covered: to(agencyKey), Final: true}, 0},
		{client.OrderAnswer{State: client.OrderCovered, Covered: to(agencyKey), Final: true}, 1},
	} {
		w := newWorld(t)
		w.office.config.Orders = answers{c.answer}
		w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
		w.pass(seldom)
		if owed := w.office.Report().Owed; owed != fares(c.owed) {
			t.Errorf("after %+v she owes %+v", c.answer, owed)
		}
	}
}

func TestAPaymentWhoseGateIsSilentClearsNoDebt(t *testing.T) {
	w := newWorld(t)
	w.owe()
	w.silent[1] = true
	ride := w.ticket(0)
	w.execute(ride)
	w.pass(2 * protocol.DefaultLifetime)
	w.expectStanding(0, Owing)
	w.journal(1, ride, gate.Sent, gate.Opened, gate.Passed)
	w.pass(seldom)
	w.expect(Figures{Paid: fares(1), Owed: fares(1)})
}

func TestAChargeThatGaveNoRideMakesUpForADebtOrWaitsUntilThatIsRepaid(t *testing.T) {
	for _, fare := range []protocol.Amount{testFare, 2_00, 3_00} {
		w := newWorld(t)
		debt := w.owe()
		w.terms.Fare = fare
		w.restart()
		keptOut := w.ticket(0)
		w.execute(keptOut)
		w.journal(0, keptOut, gate.Sent, gate.Shut)
		w.pass(protocol.DefaultLifetime)
		w.pass(2 * refundLife)
		charge := Sum{1, int64(fare)}
		if fare != testFare {
			w.expect(Figures{Refused: 1, Owed: fares(1), KeptOut: charge})
			w.terms.Fare = testFare
			w.execute(w.pay(0, debt.RepayOrder))
			w.pass(2 * refundLife)
		}
		w.expect(Figures{Refused: 1, Repaid: fares(1), KeptOut: charge, Refunded: charge})
		w.expectStanding(0, Good)
		if balance := w.balances[keptOut.From]; balance != 100_00-testFare {
			t.Errorf("after one ride, and a charge of %v, she has %v", fare, balance)
		}
	}
}
