package sequencer

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// worldWithFees is newWorld with the deadline and the fees of a production chain.
func worldWithFees(t *testing.T) *world {
	return worldWith(t, func(g *protocol.Genesis) {
		g.Params.Fees = protocol.Fees{Account: protocol.NewSigner([32]byte{98}).Key(), Flat: 1, Opening: 100, GapBond: 100}
	})
}

func worldWith(t *testing.T, adjust func(*protocol.Genesis)) *world {
	w := newWorldWithDeadline(t, protocol.DefaultDeadline)
	g := *w.genesis.Genesis
	adjust(&g)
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

// flood pushes out every refusal but the last few of each open account.
func (w *world) flood(request *protocol.Request) {
	taps := make([]ordering.Tap, 1<<16)
	for i := range taps {
		taps[i] = ordering.Tap{Request: *request, Attempt: 1}
		stranger := &taps[i].Request.From
		*stranger = w.riders[newcomer].Key()
		stranger[0]++ // so that they share no trace with her
		binary.BigEndian.PutUint32(stranger[2:], uint32(i))
	}
	w.deliverAll(taps)
	w.floodAlone(request)
}

// floodAlone has many attempts of one request declined.
func (w *world) floodAlone(request *protocol.Request) {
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

// Keys cost nothing, so the sequencer cannot keep a place for each, but it keeps a trace.
func TestAFloodDoesNotReviveTheTapOfARiderWhoHadNoAccount(t *testing.T) {
	for name, blocksBefore := range map[string]int{"the flood comes before her account": 0, "it comes after": 100} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
			fare := w.request(pay, newcomer, bob, 275)
			w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
			w.run(blocksBefore)
			w.flood(w.request(pay, dave, bob, startingBalance+1))
			w.run(100)
			w.restart(w.snapshot())
			w.wantAdmit(fare, firstGate, protocol.TooOld)
			w.wantAdmit(fare, secondGate, "")
		})
	}
}

// Whoever has seen her declined bytes can flood in her name. That costs her those bytes, and nothing else.
func TestAFloodInARidersOwnNameRevivesNoTapAndStopsNoNewOne(t *testing.T) {
	w := newWorld(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.flood(fare)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.confirm(w.request(pay, carol, alice, 2))
	w.wantAdmit(fare, firstGate, protocol.TooOld)
	w.wantAdmit(w.request(pay, alice, bob, 1), firstGate, "")

	w.run(1)
	repeat := *fare // as a wallet repeats it: with the same nonce
	repeat.Expiry++
	repeat.Sign(w.genesis.Chain, w.riders[alice])
	w.wantAdmit(&repeat, firstGate, "")
	w.wantAdmit(fare, firstGate, protocol.Spent)
}

func TestAFloodDoesNotReviveALongLivedTap(t *testing.T) {
	w := newWorld(t)
	w.confirm(w.request(pay, alice, bob, startingBalance))
	fare := w.lasting(alice, protocol.MaxTapLifetime)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.flood(fare)
	w.confirm(w.request(pay, carol, alice, fare.Amount))
	w.wantAdmit(fare, firstGate, protocol.TooOld)
}

// The thief of a gateway's key needs no signature, and the harm must end soon after that key is revoked.
func TestAFloodOfForgeriesDoesNotShutARiderOutForGood(t *testing.T) {
	w := newWorld(t)
	forgery := w.request(pay, alice, bob, startingBalance+1)
	forgery.Nonce = protocol.MaxNonce
	forgery.Expiry = math.MaxUint64
	for attempt := range uint64(1000) {
		w.deliver(ordering.Tap{Request: *forgery, Attempt: attempt})
		longest := *forgery
		longest.Expiry = w.tip().Height + protocol.MaxTapLifetime
		w.deliver(ordering.Tap{Request: longest, Attempt: attempt})
	}
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.run(int(protocol.FinalityDepth) + 1)
	w.wantAdmit(w.request(pay, alice, bob, 275), firstGate, "")
}

func TestAFloodDoesNotReviveATapWhoseNonceARebaseFrees(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(pay, alice, carol, 1))
	w.confirm(w.request(pay, alice, bob, startingBalance))
	w.nonce--
	refused := w.request(pay, alice, bob, 10)
	w.wantAdmit(refused, firstGate, protocol.Spent)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.mine(int(protocol.MinDeadline) + 1)
	w.run(untilFinal)
	w.wantAdmit(refused, firstGate, protocol.TooOld)
	w.wantAdmit(refused, secondGate, "")
}

// floodBesideNewcomer fills the trace that the newcomer shares with strangers.
func (w *world) floodBesideNewcomer() {
	stranger := w.request(pay, newcomer, bob, 1)
	stranger.From[len(stranger.From)-1]++
	stranger.Nonce = protocol.MaxNonce
	for _, stranger.Expiry = range []protocol.Height{math.MaxUint64, w.tip().Height + protocol.MaxTapLifetime} {
		w.floodAlone(stranger)
	}
	w.flood(w.request(pay, dave, bob, startingBalance+1))
}

// Strangers share her trace until her account opens, and may sign anything.
func TestAFloodDoesNotShutOutARiderWhoSignsOnceHerAccountIsOpen(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	w.run(int(protocol.FinalityDepth))
	w.floodBesideNewcomer()
	w.run(2 + int(protocol.FinalityDepth))
	w.wantAdmit(w.request(pay, newcomer, bob, 275), firstGate, "")
}

func TestAFloodDoesNotReviveALongLivedTapOfARiderWhoHadNoAccount(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	fare := w.lasting(newcomer, protocol.MaxTapLifetime)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	w.floodBesideNewcomer()
	w.run(100)
	w.restart(w.snapshot())
	w.wantAdmit(fare, firstGate, protocol.TooOld)
}

// refuseNewcomer has a fare refused that lasts some blocks longer than a wallet's, before its sender's account opens.
func (w *world) refuseNewcomer(extraLife protocol.Height) *protocol.Request {
	fare := w.lasting(newcomer, protocol.DefaultLifetime+extraLife)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	return fare
}

// The copy comes so late that it looks like a wallet's new fare.
func TestAFloodElsewhereDoesNotReviveALongLivedTapHoweverLateItsCopy(t *testing.T) {
	for name, blocksBefore := range map[string]int{"the flood comes before her account": 0, "it comes after": 100} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
			fare := w.refuseNewcomer(protocol.MaxTapLifetime - protocol.DefaultLifetime)
			w.restart(w.snapshot())
			w.run(blocksBefore)
			w.flood(w.request(pay, dave, bob, startingBalance+1))
			w.run(400)
			w.wantAdmit(fare, firstGate, protocol.TooOld)
			w.wantAdmit(fare, secondGate, "")
		})
	}
}

func TestALongLivedTapThatASharedTraceRefusedStaysRefused(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	fare := w.refuseNewcomer(protocol.MaxTapLifetime - protocol.DefaultLifetime)
	w.floodBesideNewcomer()
	w.run(100)
	w.wantAdmit(fare, firstGate, protocol.TooOld)
	w.run(300)
	w.wantAdmit(fare, firstGate, protocol.TooOld)
	w.wantAdmit(w.request(pay, newcomer, bob, 275), firstGate, "")
}

// Her wallet knows a height that is 30 above the leader's, when it refuses her and when it opens her account.
func TestAFloodDoesNotReviveATapThatALaggingLeaderRefused(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	w.run(int(protocol.FinalityDepth))
	fare := w.refuseNewcomer(30)
	w.floodBesideNewcomer()
	w.run(31)
	w.wantAdmit(fare, firstGate, protocol.TooOld)
}

// Late in its life a tap looks like a wallet's new fare, and strangers have filled the trace. So it must
// never be executed if it was refused, whatever its life: one that outlasts the limit gets no verdict until it is within it.
func TestAFloodBesideHerDoesNotReviveALongLivedTapInItsLastDay(t *testing.T) {
	const margin = protocol.MaxTapLifetime - protocol.DefaultLifetime
	for extraLife, want := range map[protocol.Height][2]protocol.Code{
		margin:     {protocol.UnknownAccount, protocol.TooOld},
		margin + 1: {protocol.TooEarly, ""},
		300:        {protocol.TooEarly, ""},
	} {
		for _, purpose := range []ordering.Purpose{ordering.Admit, ordering.Collect} {
			w := newWorld(t)
			w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
			tap := ordering.Tap{Request: *w.lasting(newcomer, protocol.DefaultLifetime+extraLife), Attempt: firstGate, Purpose: purpose}
			first := w.deliver(tap).Each[0].Failure
			w.floodBesideNewcomer()
			w.run(300)
			late := w.deliver(tap).Each[0].Failure
			if first.Class() == protocol.Refused && late == "" {
				t.Fatalf("a tap that outlasts a wallet's by %d was refused as %s, and its copy was charged", extraLife, first)
			}
			if got := [2]protocol.Code{first, late}; got != want {
				t.Fatalf("a tap that outlasts a wallet's by %d got %q, not %q", extraLife, got, want)
			}
		}
	}
}

// N280. The queue takes a request of any life, and its payee may ask the operator about it.
func TestALongLivedPaymentThatTheQueueRanIsConfirmedToACollect(t *testing.T) {
	w := newWorld(t)
	forced := w.lasting(alice, 2*protocol.DefaultLifetime)
	w.submit(forced)
	w.run(int(protocol.FinalityDepth) + 3)
	verdict := w.tap(forced)
	w.run(untilFinal)
	w.wantFinal(forced.ID(w.genesis.Chain))
	if want := (ordering.Verdict{Position: w.outcomes[forced.ID(w.genesis.Chain)]}); verdict != want {
		t.Fatalf("its collect got %+v, not %+v", verdict, want)
	}
}

// N314. Every later copy of a declined attempt is declined alike.
func TestALateCopyKeepsItsReasonThroughAFlood(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	fare := w.request(pay, newcomer, bob, 275)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	w.floodAlone(w.request(pay, dave, bob, startingBalance+1))
	stranger := *fare
	stranger.From[len(stranger.From)-1]++
	stranger.Expiry--
	w.floodAlone(&stranger)
	w.run(100)
	w.restart(w.snapshot())
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	w.wantAdmit(fare, secondGate, "")
}

func TestALateCopyOfATapRefusedForItsNonceKeepsItsReasonThroughAFlood(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(pay, alice, carol, 1))
	w.confirm(w.request(pay, alice, bob, startingBalance))
	w.nonce--
	refused := w.request(pay, alice, bob, 10)
	w.wantAdmit(refused, firstGate, protocol.Spent)
	w.floodAlone(w.request(pay, dave, bob, startingBalance+1))
	w.mine(int(protocol.MinDeadline) + 1)
	w.run(untilFinal)
	w.wantAdmit(refused, firstGate, protocol.Spent)
}

// N314. Keys cost nothing, so no bounded memory keeps every reason. The decline itself needs no memory.
func TestALateCopyIsNeverChargedAfterAFloodOfKeys(t *testing.T) {
	w := newWorldWithOrders(t)
	w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
	fare := w.order(pay, newcomer, bob, 275)
	overdrawn := w.order(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.UnknownAccount)
	w.wantAdmit(overdrawn, firstGate, protocol.InsufficientFunds)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	w.confirm(w.order(pay, carol, alice, 1))
	w.run(100)
	w.wantAdmit(fare, firstGate, protocol.Spent)
	w.wantAdmit(overdrawn, firstGate, protocol.Declined)

	w.loseDisks(nil)
	w.wantDead(fare, overdrawn)
	w.wantAdmit(w.order(pay, newcomer, bob, 275), firstGate, "")
	w.wantAdmit(w.nextTry(overdrawn), firstGate, "")
}

// forgottenOverdraft returns a fare of which the sequencer has only a trace.
func forgottenOverdraft(t *testing.T) (*world, *protocol.Request) {
	w := newWorld(t)
	fare := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
	w.flood(fare)
	w.flood(w.request(pay, dave, bob, startingBalance+1))
	return w, fare
}

// N314.
func TestAForgottenRefusalKeepsItsReasonWhileThatIsTrue(t *testing.T) {
	w, fare := forgottenOverdraft(t)
	w.wantAdmit(fare, firstGate, protocol.InsufficientFunds)
}
