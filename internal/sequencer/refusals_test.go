package sequencer

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) wantNeverPaid(r protocol.Request) {
	w.t.Helper()
	if err := w.submit(r.Encode(w.genesis.Chain)); !errors.Is(err, protocol.WrongKind) {
		w.t.Fatalf("the queue answers a tap's bytes with %v", err)
	}
	w.run(110)
	if verdict := w.collect(r); verdict.Kind != machine.Refused || len(w.payouts(&r)) > 0 {
		w.t.Fatalf("a refused tap is now told %+v, and has run as %+v", verdict, w.payouts(&r))
	}
}

// J2.
func TestADeclineOutlivesAnOutageThatPutsATopUpFirst(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	w.deposit(w.riders[0], 5*fare)
	overdraft := w.payment(w.riders[0], agency, 11*fare)
	w.want(w.collect(overdraft), machine.Refused, protocol.InsufficientFunds)
	w.mine(protocol.MinDeadline + 1)
	w.wantNeverPaid(overdraft)
}

// N1100.
func TestATapThatWasRefusedForItsPayeeIsNotChargedOnceHeOpens(t *testing.T) {
	w := newRunningWorld(t, worldConfig{riders: 1, unopened: 1, balance: fare})
	early := w.payment(w.riders[0], w.riders[1], fare)
	w.want(w.admit(early, 1), machine.Refused, protocol.UnknownPayee)
	w.deposit(w.riders[1], fare)
	w.run(66)
	w.want(w.admit(early, 2), machine.Refused, protocol.Declined)
	w.wantNeverPaid(early)
}

// N314 and N1524. No memory holds the refusal, so nothing can push it out.
func TestACopyOfARefusedTapIsRefusedUnderAnyAttempt(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	overdraft := w.payment(w.riders[0], agency, 11*fare)
	w.want(w.admit(overdraft, 1), machine.Refused, protocol.InsufficientFunds)
	w.run(70)
	w.restart(w.snapshot())
	w.round()
	w.want(w.admit(overdraft, 1), machine.Refused, protocol.InsufficientFunds)
	w.wantGuaranteed(w.payment(w.riders[1], w.riders[0], fare), false)
	for attempt := range uint64(3) {
		w.want(w.admit(overdraft, 1+attempt), machine.Refused, protocol.Declined)
	}
	w.wantNeverPaid(overdraft)
}

// N1525.
func TestATryThatFailedInTheQueueLeavesItsOrderToTheNext(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	forced := w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, Forced: true, To: agency.Key(), Amount: 11 * fare})
	w.queue(forced)
	w.run(66)
	try := func(nonce protocol.Nonce) protocol.Request {
		return w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: fare, Nonce: nonce})
	}
	w.want(w.admit(try(forced.Nonce), 1), machine.Refused, protocol.Declined)
	w.want(w.admit(try(forced.Nonce+1), 2), machine.Confirmed, "")
}

// S11 and N1230.
func TestAThiefsBatchCostsAFenceAndNoTicket(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	unused := w.payment(w.riders[0], agency, fare)
	parent := w.chain.Block(w.height() - 1)
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(0)))
	w.reorg(chain.Reorg{Depth: 1, Inject: []*protocol.Tx{builder.Seal(w.genesis.Chain, operator, parent.Inbox.Batch, parent.Queue)}})
	w.run(1)
	w.want(w.admit(unused, 1), machine.Retry, protocol.Unavailable)
	w.run(protocol.MaxReorgDepth + 2)
	if _, err := w.leader.machine.Confirmation(unused.ID(w.genesis.Chain)); !errors.Is(err, protocol.NotFound) {
		t.Errorf("of a ticket that it never had it says %v", err)
	}
	w.want(w.admit(unused, 1), machine.Confirmed, "")
}

// B10 and N1522: P11's exception, where nobody declares the restore. No block held the first passage, and the order is charged once.
func TestAnUndeclaredRestoreCostsOnePassageAndNoMoney(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	backup := w.snapshot()
	ticket := w.payment(w.riders[0], agency, fare)
	w.want(w.admit(ticket, 1), machine.Confirmed, "")
	w.restart(backup)
	w.run(2)
	later := ticket
	later.Nonce++
	later = w.sign(w.riders[0], later)
	w.want(w.admit(later, 2), machine.Confirmed, "")
	w.want(w.admit(later, 3), machine.Refused, protocol.AlreadyUsed)
	w.want(w.admit(ticket, 4), machine.LookUp, protocol.Spent)
	w.run(70)
	w.wantPaid(later)
	if len(w.payouts(&ticket)) > 0 {
		t.Error("P12: the order is charged twice")
	}
}
