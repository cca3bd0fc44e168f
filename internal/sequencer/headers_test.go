package sequencer

import (
	"context"
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// startUnchecked restarts the sequencer as Run starts it, and has it look at the tip before it has replayed its log.
func (w *world) startUnchecked() {
	w.restart(w.snapshot())
	w.batcher.queueUnchecked.Store(true)
	w.batcher.tip.set(new(w.tip()))
	w.batcher.checkFinality(w.t.Context())
}

// opensOn reports whether the queue counts as checked, once the log is replayed and the base chain answers as given.
func (w *world) opensOn(base Base) bool {
	w.batcher.base = base
	w.batcher.replayed.Store(true)
	w.batcher.checkFinality(w.t.Context())
	return !w.batcher.queueUnchecked.Load()
}

// N411. Every block has an entry, so no one header would do.
func TestAReplicaWhoseClockMovesInABaseOutageConfirms(t *testing.T) {
	w := newWorld(t)
	for i := range 110 {
		w.submit(w.request(protocol.KindDeposit, alice, alice, 1))
		if i < 100 {
			w.round()
		}
		w.mine(1)
	}
	w.startUnchecked()
	w.batcher.base = unreadableHeaders{w}
	w.round()
	if !w.opensOn(unreadableHeaders{w}) {
		t.Fatal("its queue is still unchecked")
	}
	w.must(w.offer(w.request(pay, alice, bob, 1)))
}

// N121 and N411. The replica has kept the headers of the lost history, and has since heard a tip of the new one.
func TestKeptHeadersDoNotVouchForALostQueue(t *testing.T) {
	for _, c := range []struct{ lost, instead int }{{1, 1}, {1, 3}, {0, 1}} {
		for _, readsNewHeaders := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v %v", c, readsNewHeaders), func(t *testing.T) {
				w := newWorld(t)
				w.run(100)
				survivor := w.survivor()
				deposit := func(count int, amount protocol.Amount, blocks int) {
					for range count {
						w.submit(w.request(protocol.KindDeposit, alice, alice, amount))
					}
					w.mine(blocks)
				}
				deposit(c.lost, 5000, 70)
				deposit(1, 7, 1)
				w.round()
				w.startUnchecked()

				w.chain = survivor
				deposit(c.instead, 1, 70)
				deposit(1, 7, 1)
				w.batcher.tip.set(new(w.tip()))
				if readsNewHeaders {
					w.batcher.fetchRecentHeaders(t.Context(), new(w.tip()))
				}
				if w.opensOn(unreadableHeaders{w}) {
					t.Fatal("it would confirm on the lost queue")
				}
			})
		}
	}
}

// failingHeaders fails every read of a header in a way of the test's choosing.
type failingHeaders struct {
	*world
	fail func() error
}

func (f failingHeaders) Header(context.Context, protocol.Height) (protocol.Header, error) {
	return protocol.Header{}, f.fail()
}

func TestKeptHeadersCountOnlyInAnOutage(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(protocol.KindDeposit, alice, alice, 1))
	w.run(2)
	w.round()
	w.startUnchecked()
	if w.opensOn(failingHeaders{world: w, fail: func() error { return protocol.NotFound }}) {
		t.Fatal("it overlooked that the chain has no such block")
	}
	hearATip := func() error {
		w.batcher.tip.set(new(w.tip()))
		return protocol.Unavailable
	}
	if w.opensOn(failingHeaders{world: w, fail: hearATip}) {
		t.Fatal("it went by a tip that was no longer the newest")
	}
	if !w.opensOn(unreadableHeaders{w}) {
		t.Fatal("its queue is still unchecked")
	}
}
