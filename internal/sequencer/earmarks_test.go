package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// follow is run for a leader that reads the queue up to each tip.
func (w *world) follow(blocks int) {
	for range blocks {
		w.run(1)
		w.must(w.batcher.readForced(w.t.Context(), new(w.tip())))
	}
}

// N1358.
func TestNoTapIsConfirmedOnMoneyThatAQueuedRequestWillTake(t *testing.T) {
	for name, queued := range map[string]func(*world) *protocol.Request{
		"an exit": func(w *world) *protocol.Request {
			return new(protocol.NewExit(w.genesis.Chain, w.riders[alice], w.tip().Height))
		},
		"a withdrawal of everything": func(w *world) *protocol.Request { return w.request(burn, alice, alice, protocol.Everything) },
		"a payment of most":          func(w *world) *protocol.Request { return w.request(pay, alice, carol, startingBalance-9) },
		"a withdrawal that needs a deposit": func(w *world) *protocol.Request {
			w.submit(w.request(deposit, alice, alice, 500))
			return w.request(burn, alice, alice, startingBalance+500)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithOrders(t)
			w.submit(queued(w))
			w.follow(1)
			fare := w.order(pay, alice, bob, 10)
			if said := w.offer(fare); said != protocol.Busy {
				t.Fatalf("her fare is told %v", said)
			}
			w.must(w.offer(w.order(pay, bob, dave, 10)))
			w.follow(int(protocol.FinalityDepth) + 1)
			if said := w.offer(fare); said != protocol.InsufficientFunds {
				t.Fatalf("once the queue has run, her fare is told %v", said)
			}
		})
	}
}

func TestAnEarmarkHoldsOnlyItsMoneyAndOnlyUntilItsBlockIsReached(t *testing.T) {
	w := newWorldWithOrders(t)
	earlier := w.order(pay, alice, bob, 100)
	w.must(w.offer(earlier))
	w.submit(w.request(pay, alice, carol, startingBalance+1)) // it will fail
	forced := w.order(pay, alice, carol, startingBalance-110)
	w.submit(forced)
	w.follow(1)
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.submit(forced) // it is read twice, and counts once
	w.follow(1)

	var taps []ordering.Tap
	for _, r := range []*protocol.Request{earlier, w.order(pay, alice, bob, 6), w.order(pay, alice, bob, 6), w.order(pay, alice, bob, 4)} {
		taps = append(taps, ordering.Tap{Request: *r, Attempt: 1})
	}
	var said [4]protocol.Code
	w.batcher.order(taps, func(verdicts ordering.Verdicts, err error) {
		w.must(err)
		for i, verdict := range verdicts.Each {
			said[i] = verdict.Failure
		}
	})
	if said != [4]protocol.Code{2: protocol.Busy} {
		t.Fatalf("a repeat, and 6, 6 and 4 of the 10 that are free, are told %q", said)
	}
	w.must(w.offer(forced))

	w.submit(w.request(burn, dave, dave, protocol.Everything))
	w.follow(1)
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.follow(int(protocol.FinalityDepth) + 1)
	w.must(w.offer(w.order(pay, dave, bob, 1)))
}
