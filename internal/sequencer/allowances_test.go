package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) deliverAll(taps []ordering.Tap) []ordering.Verdict {
	return w.apply(ordering.Order(taps, w.tip().Height)).(ordering.Verdicts).Each
}

// N291. Base nodes keep 7.7 KB free for each burn that is not claimed.
func TestOneAccountsUnclaimedBurnsDoNotShutTheGates(t *testing.T) {
	const rich = 3 * ordering.BurnBurst
	w := worldWith(t, func(g *protocol.Genesis) { g.Balances[alice] = rich })
	w.run(1)
	taps := make([]ordering.Tap, ordering.BurnBurst+100)
	for i := range taps {
		taps[i] = ordering.Tap{Request: *w.request(burn, alice, alice, 1), Attempt: firstGate}
	}
	confirmed := func() (count int) {
		for _, verdict := range w.deliverAll(taps) {
			if verdict.Failure == "" {
				count++
			} else if verdict.Failure != protocol.QuotaExceeded {
				t.Fatalf("a burn got %+v", verdict)
			}
		}
		return count
	}
	// A repeat is confirmed again, though she has no allowance left.
	for range 2 {
		if got := confirmed(); got != ordering.BurnBurst {
			t.Fatalf("%d burns were confirmed at once", got)
		}
		w.restart(w.snapshot())
	}
	w.confirm(w.request(burn, bob, bob, 1))
	w.run(int(ordering.BurnRefill))
	if got := confirmed(); got != ordering.BurnBurst+1 {
		t.Fatalf("after one refill %d burns are confirmed", got)
	}

	// She can still pay, and the same attempt of her last burn goes through once she has waited.
	w.wantAdmit(w.request(pay, alice, bob, 275), firstGate, "")
	rest := ordering.Tap{Request: *w.request(burn, alice, alice, protocol.Everything), Attempt: firstGate}
	if told := w.deliver(rest).Each[0].Failure; told.Class() != protocol.TryAgain {
		t.Fatalf("with no allowance, a burn got %q", told)
	}
	w.run(int(ordering.BurnRefill))
	if told := w.deliver(rest).Each[0].Failure; told != "" {
		t.Fatalf("after a refill, it got %q", told)
	}
	w.run(untilFinal)
	if burned := w.tip().Settled.Burned; burned != rich+1-275 {
		t.Fatalf("%v has been burned", burned)
	}
}

func TestNobodyUsesUpARidersBurnsWithCopies(t *testing.T) {
	w := newWorld(t)
	paid := w.request(burn, alice, alice, 1)
	w.confirm(paid)
	overdraft := w.request(burn, alice, alice, 2*startingBalance)
	var taps []ordering.Tap
	for attempt := range uint64(ordering.BurnBurst) {
		taps = append(taps, ordering.Tap{Request: *paid, Attempt: attempt}, ordering.Tap{Request: *overdraft, Attempt: attempt})
	}
	w.deliverAll(taps)
	w.confirm(w.request(burn, alice, alice, protocol.Everything))
}
