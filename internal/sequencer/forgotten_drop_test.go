package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestADropThatMillionsHaveFollowedOpensNoSecondGate(t *testing.T) {
	w := newWorld(t)
	w.limits.StepEntries = 0
	w.restart(nil)
	w.apply(ordering.RaiseLevel(level.Newest))
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	fare := w.request(pay, alice, bob, 275)
	w.wantAdmit(fare, firstGate, "")
	w.mine(int(protocol.MinDeadline) + 2)
	w.run(2 * untilFinal)
	w.wantDropped(fare.ID(w.genesis.Chain), protocol.InsufficientFunds, false)
	for range 4 {
		w.confirm(w.request(pay, bob, carol, 1))
		w.run(1)
		w.submit(w.request(burn, carol, carol, protocol.Everything))
		w.mine(1)
		taps := make([]ordering.Tap, 1<<12)
		toHerself := *w.request(pay, carol, carol, 1)
		for range 1 << 7 {
			for i := range taps {
				toHerself.Nonce++
				taps[i] = ordering.Tap{Request: toHerself}
			}
			w.apply(ordering.Order(taps, w.tip().Height))
		}
		w.mine(int(protocol.MinDeadline) + 1)
		w.run(2 * untilFinal)
	}
	w.confirm(w.request(pay, bob, alice, 275))
	w.restart(w.snapshot())
	w.wantAdmit(fare, secondGate, protocol.TooOld)
	w.wantAdmit(w.request(pay, alice, alice, 275), secondGate, "")
	w.confirm(fare) // its payee can still collect it
}

func TestAnUndoneDeclineThatManyHaveFollowedIsChargedAtNoGate(t *testing.T) {
	w := newWorldWithOrders(t)
	w.limits.StepEntries = 0
	w.restart(w.snapshot())
	undo := func(rider int) {
		w.submit(w.request(deposit, rider, rider, 1))
		w.mine(int(protocol.MinDeadline) + 1)
		w.run(2 * untilFinal)
	}
	fare := w.order(pay, alice, bob, startingBalance+1)
	w.wantCollect(fare, protocol.InsufficientFunds)
	undo(alice)
	for round := range protocol.Amount(10) {
		overdraft := *w.order(pay, carol, bob, startingBalance+1+round)
		overdraft.Nonce += protocol.Tries - 1 // a last try leaves no gap
		taps := make([]ordering.Tap, 1<<15)
		for i := range taps {
			overdraft.Nonce += protocol.Tries
			taps[i] = ordering.Tap{Request: overdraft}
		}
		w.apply(ordering.Order(taps, w.tip().Height))
		undo(carol)
	}
	w.restart(w.snapshot())
	w.wantCollect(fare, protocol.TooOld)
	w.confirm(w.nextTry(fare))
}
