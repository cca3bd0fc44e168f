package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The attempts of two gates. Those that world.tap draws are far smaller.
const (
	firstGate  = 1 << 60
	secondGate = 1 << 61
)

// wantAdmit shows a payment at a gate, and requires a verdict: a code, or none for a confirmation.
func (w *world) wantAdmit(payment *protocol.Request, attempt uint64, want protocol.Code) {
	w.t.Helper()
	got := w.deliver(ordering.Tap{Request: *payment, Attempt: attempt, Purpose: ordering.Admit}).Each[0]
	if got.Failure != want {
		w.t.Fatalf("P11: in block %d, attempt %#x got %+v, and not %q", w.tip().Height, attempt, got, want)
	}
}

// wantOnlyFirstGate requires that a payment opens the first gate and not the second, also after a restart.
func (w *world) wantOnlyFirstGate(payment *protocol.Request) {
	w.t.Helper()
	for range 2 {
		w.wantAdmit(payment, secondGate, protocol.AlreadyUsed)
		w.wantAdmit(payment, firstGate, "")
		w.restart(w.snapshot())
	}
}

func TestOneAttemptIsAdmittedBeforeAndAfterThePaymentIsFinal(t *testing.T) {
	w := newWorld(t)
	w.confirm(w.request(pay, bob, alice, 1))
	w.run(10) // so that the two become final in different blocks
	payment := w.request(pay, alice, bob, 10)
	w.wantAdmit(payment, firstGate, "")
	position := w.tap(payment).Position
	for ; w.tip().Settled.Position <= position; w.run(1) {
		w.wantOnlyFirstGate(payment)
		w.confirm(payment) // a collect changes nothing
	}
	w.round()
	w.wantOnlyFirstGateOnceFinal(payment)
}

// wantOnlyFirstGateOnceFinal requires that too, and that the first gate is told where the payment is final.
func (w *world) wantOnlyFirstGateOnceFinal(payment *protocol.Request) {
	w.t.Helper()
	w.wantFinal(payment.ID(w.genesis.Chain))
	want := ordering.Verdict{Position: w.outcomes[payment.ID(w.genesis.Chain)]}
	for range 2 {
		w.wantAdmit(payment, secondGate, protocol.Spent)
		if got := w.deliver(ordering.Tap{Request: *payment, Attempt: firstGate, Purpose: ordering.Admit}).Each[0]; got != want {
			w.t.Fatalf("the attempt that paid got %+v, not %+v", got, want)
		}
		w.restart(w.snapshot())
	}
}

func TestTheAttemptThatPaidOpensWhereARebaseHasMovedIt(t *testing.T) {
	w, doomed, rerun, forced := admitThenFallBehind(t)
	w.run(2 * untilFinal)
	w.wantOnlyFirstGateOnceFinal(rerun)
	w.wantOnlyFirstGateOnceFinal(forced)
	w.wantAdmit(doomed, firstGate, protocol.InsufficientFunds)
}

// The payment is final inside the checkpoint, where the sequencer cannot see it. A gateway takes nonce_used to a follower.
func TestOnlyTheAttemptThatPaidIsLookedUpAfterACheckpoint(t *testing.T) {
	w, _, _, forced := admitThenFallBehind(t)
	w.mine(2 * untilFinal)
	w.limits.CheckpointAfter = 1
	w.restart(w.snapshot())
	w.run(2)
	w.wantFinal(forced.ID(w.genesis.Chain))
	if w.checkpoints == 0 {
		t.Fatal("no checkpoint was fetched")
	}
	for range 2 {
		w.wantAdmit(forced, secondGate, protocol.AlreadyUsed)
		w.wantAdmit(forced, firstGate, protocol.NonceUsed)
	}
}

// N50. A gateway confirms whatever is nonce_used and that a follower finds final.
func TestACollectsNumberDoesNotGetAnAdmitOfAFinalPaymentConfirmed(t *testing.T) {
	w := newWorld(t)
	payment := w.request(pay, alice, bob, 10)
	w.wantAdmit(payment, firstGate, "")
	w.run(2 * untilFinal)
	for _, attempt := range []uint64{firstGate, secondGate} {
		w.deliver(ordering.Tap{Request: *payment, Attempt: attempt, Purpose: ordering.Collect})
	}
	w.wantOnlyFirstGateOnceFinal(payment)
}

func TestAPaymentThatNoAdmitExecutedOpensNoGate(t *testing.T) {
	w := newWorld(t)
	forced := w.request(pay, alice, bob, 10)
	w.submit(forced)
	w.run(int(protocol.FinalityDepth) + 2)
	collected := w.request(pay, alice, bob, 10)
	w.deliver(ordering.Tap{Request: *collected, Attempt: firstGate, Purpose: ordering.Collect})
	for range 2 {
		w.wantAdmit(forced, firstGate, protocol.AlreadyUsed)
		w.wantAdmit(collected, firstGate, protocol.AlreadyUsed)
		w.restart(w.snapshot())
	}
}

func TestWithItsDisksLostTheSequencerAdmitsAPostedPaymentAtNoOtherGate(t *testing.T) {
	w := newWorld(t)
	payment := w.request(pay, alice, bob, 10)
	w.wantAdmit(payment, firstGate, "")
	w.run(3)
	w.restart(nil)
	w.round()
	w.wantAdmit(payment, secondGate, protocol.OutcomeUnknown)
	w.wantAdmit(payment, firstGate, "")
}

func TestADeclinedAttemptNeverOpensAndLeavesThePaymentToAnother(t *testing.T) {
	w := newWorld(t)
	payment := w.request(pay, alice, bob, startingBalance+1)
	w.wantAdmit(payment, secondGate, protocol.InsufficientFunds)
	w.confirm(w.request(pay, carol, alice, 1))
	w.wantAdmit(payment, secondGate, protocol.InsufficientFunds)
	w.wantAdmit(payment, firstGate, "")
	w.wantAdmit(payment, secondGate, protocol.InsufficientFunds)
}

// admitThenFallBehind admits two payments, then stays away while a last call processes
// a burn that leaves one of them unfunded, and the very bytes of a third.
func admitThenFallBehind(t *testing.T) (w *world, doomed, rerun, forced *protocol.Request) {
	w = newWorld(t)
	w.run(100)
	doomed = w.request(pay, alice, bob, 10)
	rerun = w.request(pay, carol, bob, 10)
	forced = w.request(pay, carol, bob, 10)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.submit(forced)
	for _, payment := range []*protocol.Request{doomed, rerun, forced} {
		w.wantAdmit(payment, firstGate, "")
	}
	w.mine(int(protocol.MinDeadline) + 1)
	return w, doomed, rerun, forced
}

func TestAttemptsOutliveARebaseThatCrashesAfterAnyCommand(t *testing.T) {
	for commands, crashed := 1, true; crashed; commands++ {
		w, doomed, rerun, forced := admitThenFallBehind(t)
		crashed = w.crashAfter(commands)
		w.run(1)
		w.wantDropped(doomed.ID(w.genesis.Chain), protocol.InsufficientFunds, true)
		w.wantOnlyFirstGate(rerun)
		w.wantOnlyFirstGate(forced)
	}
}

func TestADroppedPaymentOpensNoSecondGate(t *testing.T) {
	for name, bringBack := range map[string]func(*world, *protocol.Request){
		"its own attempt": func(w *world, r *protocol.Request) { w.wantAdmit(r, firstGate, "") },
		"a collect":       func(w *world, r *protocol.Request) { w.confirm(r) },
	} {
		t.Run(name+" executes it again", func(t *testing.T) {
			w, doomed, _, _ := admitThenFallBehind(t)
			w.run(untilFinal)
			w.wantDropped(doomed.ID(w.genesis.Chain), protocol.InsufficientFunds, false)
			w.confirm(w.request(pay, bob, alice, 10))
			w.restart(w.snapshot())
			w.wantAdmit(doomed, secondGate, protocol.AlreadyUsed)
			bringBack(w, doomed)
			w.wantOnlyFirstGate(doomed)
		})
	}
}

func TestAnAbandonedBatchThatIsMinedAfterAllKeepsItsAttempts(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.run(60)
	dropped := w.request(pay, alice, bob, 10)
	rerun := w.request(pay, carol, bob, 10)
	w.wantAdmit(dropped, firstGate, "")
	w.wantAdmit(rerun, firstGate, "")
	w.run(1)
	abandoned := w.block(w.tip().Height).Txs[0]
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.mine(85) // too long for that batch, by a few blocks
	w.run(2)
	w.wantDropped(dropped.ID(w.genesis.Chain), protocol.InsufficientFunds, true)

	w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop, Inject: []*protocol.Tx{abandoned}})
	if w.tip().Inbox.Batch != abandoned.BatchRef() {
		t.Fatal("the abandoned batch was not mined")
	}
	w.run(1)
	w.wantOnlyFirstGate(dropped)
	w.wantOnlyFirstGate(rerun)
	w.wantUnrecorded(protocol.Hash{}, protocol.NotFound) // a batch of its own is no sign of lost disks
}

// N110. A gateway takes nonce_used to a follower, which can confirm a collect. It passes spent on as it is.
func TestAnAdmitsNumberDoesNotGetACollectOfAFinalPaymentRefused(t *testing.T) {
	w := newWorld(t)
	payment := w.request(pay, alice, bob, 10)
	w.wantAdmit(payment, firstGate, "")
	w.run(2 * untilFinal)
	for range 2 {
		w.wantAdmit(payment, secondGate, protocol.Spent)
		verdict := w.deliver(ordering.Tap{Request: *payment, Attempt: secondGate, Purpose: ordering.Collect}).Each[0]
		if verdict.Failure != protocol.NonceUsed {
			t.Fatalf("the collect got %+v", verdict)
		}
	}
}
