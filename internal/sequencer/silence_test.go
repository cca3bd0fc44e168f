package sequencer

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cutOff returns a world whose sequencer has just heard its last header. Its time passes as blocks are mined.
func cutOff(t *testing.T) *world {
	w := newWorld(t)
	w.batcher.Now = func() time.Time {
		return time.Time{}.Add(time.Duration(w.tip().Height) * w.genesis.Params.BlockTime)
	}
	w.run(100)
	w.batcher.hear(new(w.tip()))
	w.round()
	return w
}

// wantFromLeader taps as a gateway does.
func (w *world) wantFromLeader(r *protocol.Request, purpose ordering.Purpose, attempt uint64, want protocol.Code) {
	w.t.Helper()
	var got protocol.Code
	w.batcher.order([]ordering.Tap{{Request: *r, Purpose: purpose, Attempt: attempt}}, func(verdicts ordering.Verdicts, err error) {
		w.must(err)
		got = verdicts.Each[0].Failure
	})
	if got != want {
		w.t.Fatalf("in block %d attempt %d got %q, not %q", w.tip().Height, attempt, got, want)
	}
}

func TestASequencerThatIsCutOffRefusesNoCollectThatTheQueueHasPaid(t *testing.T) {
	for name, sign := range map[string]func(*world) *protocol.Request{
		"it needs the deposit":        func(w *world) *protocol.Request { return w.request(pay, alice, bob, startingBalance+1) },
		"the deposit opens its payer": func(w *world) *protocol.Request { return w.request(pay, newcomer, bob, 1) },
		"the deposit opens its payee": func(w *world) *protocol.Request { return w.request(pay, alice, newcomer, 1) },
		"it is a burn":                func(w *world) *protocol.Request { return w.request(protocol.KindBurn, alice, alice, startingBalance+1) },
		"a gate has taken its nonce": func(w *world) *protocol.Request {
			w.confirm(w.request(pay, alice, carol, 1))
			w.nonce--
			return w.request(pay, alice, bob, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := cutOff(t)
			bill := sign(w)
			w.submit(w.request(protocol.KindDeposit, alice, alice, 500))
			w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
			w.mine(1)
			w.submit(bill)
			w.mine(int(w.genesis.Params.Deadline + protocol.FinalityDepth + 1))
			w.wantFinal(bill.ID(w.genesis.Chain))

			w.wantFromLeader(bill, ordering.Collect, firstGate, protocol.Unavailable)
			w.snapshot() // which compares the replicas
			w.batcher.hear(new(w.tip()))
			w.run(2)
			w.wantFromLeader(bill, ordering.Collect, firstGate, "")
		})
	}
}

func TestASequencerThatIsCutOffGoesOnServingGates(t *testing.T) {
	w := cutOff(t)
	overdrawn := w.request(pay, alice, bob, startingBalance+1)
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	empty := w.request(pay, alice, bob, 0)
	fare := w.request(pay, carol, alice, 1)
	bill := w.request(pay, carol, alice, 1)
	w.mine(int(w.genesis.Params.Deadline))

	w.wantFromLeader(overdrawn, ordering.Admit, 2, protocol.InsufficientFunds)
	w.wantFromLeader(empty, ordering.Collect, 3, protocol.ZeroAmount)
	w.wantFromLeader(fare, ordering.Admit, 4, "")
	w.wantFromLeader(bill, ordering.Collect, 5, "")

	// She has the money now, and neither refusal may turn into a charge.
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	w.wantFromLeader(overdrawn, ordering.Admit, 2, protocol.InsufficientFunds)
}

func TestCollectsAreDeclinedUntilShortlyBeforeAFallbackCouldRun(t *testing.T) {
	w := cutOff(t)
	heard := w.tip()
	firstFallback := w.genesis.Params.OverdueAt(w.batcher.view().Clock + 1)
	overdrawn := w.request(pay, alice, bob, startingBalance+1)
	w.mine(int(firstFallback - heard.Height - 2*protocol.MaxReorgGrowth - 2))
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	w.mine(1)
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
	w.batcher.hear(&heard) // the same again is no news
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
	w.batcher.hear(new(w.tip()))
	w.run(2)
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.InsufficientFunds)
}

// P7. On a slow link the missed headers take seconds, and the first of them already says how far the chain has got.
func TestALeaderConfirmsNothingWhileItReadsManyMissedHeaders(t *testing.T) {
	for _, missed := range []int{20, 200} {
		w := cutOff(t)
		w.mine(1)
		first := w.tip()
		w.mine(missed)
		w.batcher.takeEvent(client.Event{Block: &protocol.Block{Header: first}, Tip: w.tip().Height})
		if reason := w.batcher.pauseReason(); (reason != nil) != (missed > 128) {
			t.Errorf("with %d headers to read, taps are told: %v", missed, reason)
		}
		w.batcher.takeEvent(client.Event{Block: &protocol.Block{Header: w.tip()}, Tip: w.tip().Height})
		w.run(2)
		w.wantFromLeader(w.request(pay, alice, bob, 1), ordering.Admit, firstGate, "")
	}
}
