package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// worldWithFees is newWorld with the deadline and the fees of a production chain.
func worldWithFees(t *testing.T) *world {
	w := newWorldWithDeadline(t, protocol.DefaultDeadline)
	g := *w.genesis.Genesis
	g.Params.Fees = protocol.Fees{Account: protocol.NewSigner([32]byte{98}).Key(), Flat: 1, Opening: 100, GapBond: 100}
	g.Seal()
	var err error
	w.genesis, err = account.IndexGenesis(&g)
	w.must(err)
	w.chain = basetest.NewChain(w.genesis, parallel.Serial)
	w.chain.Observe = func(_ *protocol.Tx, r rollup.Receipt) {
		if r.Failure == "" {
			w.outcomes[r.Request.ID(w.genesis.Chain)] = r.Position
		}
	}
	w.restart(nil)
	return w
}

// Section 12: after a refusal "this attempt had no effect". A burn of everything to another key
// is below_fee while the balance is small, and that changes with the next payment to its sender.
func TestALateCopyOfABurnRefusedAsBelowFeeIsRefusedToo(t *testing.T) {
	w := worldWithFees(t)
	w.confirm(w.request(pay, alice, bob, startingBalance-50))
	withdrawal := ordering.Tap{Request: *w.request(burn, alice, carol, protocol.Everything), Attempt: firstGate}
	if told := w.deliver(withdrawal).Each[0]; told.Failure != protocol.BelowFee {
		t.Fatalf("with 0.50 in the account the withdrawal got %+v", told)
	}
	w.confirm(w.request(pay, bob, alice, 1500))
	late := w.deliver(withdrawal).Each[0] // the same attempt, from a gateway that was paused
	w.run(untilFinal)
	if burned := w.tip().Settled.Burned; late.Failure != protocol.BelowFee || burned != 0 {
		t.Fatalf("the rider was told below_fee, its late copy got %+v, and %v has left her account for good", late, burned)
	}
}

// The same sentence. Taps from a key with no account cost their sender nothing.
func TestAFloodOfDeclinedTapsDoesNotReviveARefusedOne(t *testing.T) {
	w := worldWithFees(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)

	flood := make([]ordering.Tap, 1<<18)
	stranger := *w.request(pay, newcomer, bob, 1)
	for i := range flood {
		flood[i] = ordering.Tap{Request: stranger, Attempt: uint64(1 + i)}
	}
	w.apply(ordering.Order(flood, w.tip().Height))

	w.confirm(w.request(pay, carol, alice, 1)) // she tops up
	late := w.deliver(ordering.Tap{Request: *fare, Attempt: firstGate, Purpose: ordering.Admit}).Each[0]
	afresh := w.deliver(ordering.Tap{Request: *fare, Attempt: secondGate, Purpose: ordering.Admit}).Each[0]
	if late.Failure != protocol.InsufficientFunds || afresh.Failure != "" {
		t.Fatalf("the late copy of the refused attempt got %+v, and the rider who showed the fare again got %+v", late, afresh)
	}
}

// Section 12: after a refusal "this attempt had no effect". A rebase can free a nonce, by dropping the request that used it.
func TestALateCopyOfATapRefusedForItsNonceIsRefusedAfterARebase(t *testing.T) {
	for purpose, refusal := range map[ordering.Purpose]protocol.Code{ordering.Collect: protocol.NonceUsed, ordering.Admit: protocol.Spent} {
		t.Run(string(refusal), func(t *testing.T) {
			w := newWorld(t)
			w.run(100)
			w.submit(w.request(pay, alice, carol, 1))
			rival := w.request(pay, alice, bob, startingBalance)
			w.confirm(rival)
			w.nonce--
			refused := ordering.Tap{Request: *w.request(pay, alice, bob, 10), Attempt: firstGate, Purpose: purpose}
			if told := w.deliver(refused).Each[0]; told.Failure != refusal {
				t.Fatalf("the second request with one nonce got %+v", told)
			}
			w.mine(int(protocol.MinDeadline) + 1)
			w.run(untilFinal)
			w.wantDropped(rival.ID(w.genesis.Chain), protocol.InsufficientFunds, false)

			w.restart(w.snapshot())
			if late := w.deliver(refused).Each[0]; late.Failure != refusal {
				t.Fatalf("the rider was told %s, and a late copy got %+v", refusal, late)
			}
			w.confirm(&refused.Request) // with a new attempt
		})
	}
}

// flood has many attempts of one request declined.
func (w *world) flood(request *protocol.Request) {
	taps := make([]ordering.Tap, 1<<18)
	for i := range taps {
		taps[i] = ordering.Tap{Request: *request, Attempt: uint64(1 + i)}
	}
	w.apply(ordering.Order(taps, w.tip().Height))
}

func TestAFloodFromAnOpenAccountRevivesNoOtherRidersTapEvenAfterARestart(t *testing.T) {
	w := newWorld(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.restart(w.snapshot())
	w.confirm(w.request(pay, carol, alice, 1))
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.wantAdmit(fare, secondGate, "")
}

// Keys cost nothing, so the sequencer cannot keep a place for each. It would have to know how old a copy is.
func TestAFloodDoesNotReviveTheTapOfARiderWhoHadNoAccount(t *testing.T) {
	knownbug.Open(t, "B11")
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	fare := w.request(pay, newcomer, bob, 275)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.run(100)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
}
