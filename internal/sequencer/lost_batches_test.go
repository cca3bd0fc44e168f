package sequencer

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// loseBatchInFlight has the sequencer lose its disks just after it has sent a batch, which
// a reorg drops. The batch holds a payment of all that alice has, and can still be mined.
func (w *world) loseBatchInFlight() (lost *protocol.Tx) {
	w.confirm(w.request(pay, alice, carol, startingBalance))
	w.mine(1)
	w.run(1)
	lost = w.everPosted[len(w.everPosted)-1]
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.restart(nil)
	return lost
}

// offerUntilTaken offers a payment in each block, and requires that it is taken within a limit.
func (w *world) offerUntilTaken(payment *protocol.Request, blocks protocol.Height) {
	w.t.Helper()
	for range blocks {
		w.round()
		refusal := w.offer(payment)
		if refusal == nil {
			return
		}
		if !errors.Is(refusal, protocol.Unavailable) {
			w.t.Fatalf("the tap got %v", refusal)
		}
		w.mine(1)
	}
	w.t.Fatalf("after %d blocks the sequencer still confirms nothing", blocks)
}

// N130, P7. Only one reorg follows the confirmation, and it mines the lost batch if any reorg can.
func TestAConfirmationGivenAfterLostDisksSurvivesAReorg(t *testing.T) {
	for name, test := range map[string]struct {
		age     int
		between func(*world)
	}{
		"an old chain":  {age: 200, between: func(*world) {}},
		"a young chain": {age: 5, between: func(*world) {}},
		"a restart while it waits": {age: 200, between: func(w *world) {
			w.run(10)
			w.restart(w.snapshot())
		}},
		"a reorg drops its first batch": {age: 200, between: func(w *world) {
			w.run(30)
			w.reorg(chain.Reorg{Depth: 30, Orphans: chain.Drop})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.confirm(w.request(pay, dave, bob, 1))
			w.run(test.age)
			lost := w.loseBatchInFlight()
			lostAt := w.tip().Height
			test.between(w)
			fare := w.request(pay, alice, bob, 275)
			w.offerUntilTaken(fare, protocol.MaxReorgDepth+3)
			id := fare.ID(w.genesis.Chain)
			told, err := w.batcher.machine.Confirmation(id)
			w.must(err)
			w.run(1)

			depth := min(protocol.MaxReorgDepth, w.tip().Height-lostAt)
			w.reorg(chain.Reorg{Depth: depth, Orphans: chain.Drop, Inject: []*protocol.Tx{lost}})
			w.run(untilFinal)
			if position, final := w.outcomes[id]; !final || position != told.Position {
				t.Fatalf("it was confirmed at %d, and in the end is at %d (final: %v)", told.Position, position, final)
			}
		})
	}
}

// N410. A standby checks the fence whether or not the chain's batches are its machine's.
func TestALostBatchThatIsBeyondAReorgIsNotTakenForTheFence(t *testing.T) {
	w := newWorld(t)
	w.confirm(w.request(pay, dave, bob, 1))
	w.run(200)
	lost := w.loseBatchInFlight()
	w.run(1)
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop, Inject: []*protocol.Tx{lost}})
	w.mine(int(protocol.MaxReorgDepth) + 1)
	tip := w.tip()
	if progress, _ := w.batcher.progress.get(); tip.Inbox.Batch != lost.BatchRef() || progress.Fence != tip.Inbox.Batch.Number {
		t.Fatalf("the fence is batch %d, and the chain ends with %v, not with its rival", progress.Fence, tip.Inbox.Batch)
	}
	w.batcher.tip.set(&tip)
	w.must(w.batcher.checkFence(t.Context(), &tip))
	if reason := w.batcher.pauseReason(); reason != errLostBatches {
		t.Fatalf("its reason to pause is %v", reason)
	}
}

// A sequencer that has lost nothing neither waits nor doubts.
func TestARestartAndAReorgAreNotTakenForALoss(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.restart(w.snapshot())
	w.reorg(chain.Reorg{Depth: 20, Orphans: chain.Drop})
	w.offerUntilTaken(w.request(pay, alice, bob, 275), 1)
	w.wantUnrecorded(protocol.Hash{1}, protocol.NotFound)
}

// unreadableBlocks is a base chain that shows its tips, and no block.
type unreadableBlocks struct{ *world }

func (unreadableBlocks) Block(context.Context, protocol.Height) (*protocol.Block, error) {
	return nil, protocol.Unavailable
}

// N131. A header has shown it a batch that it never held, and a reorg takes that before it can be read.
func TestALossThatOneHeaderHasShownIsNotForgotten(t *testing.T) {
	for _, age := range []int{5, 100} {
		w := newWorld(t)
		w.run(age)
		backup := w.snapshot()
		sent := len(w.everPosted)
		w.run(20)
		fare := w.request(pay, alice, bob, 275)
		w.wantAdmit(fare, firstGate, "")
		w.run(3)
		lost := slices.Clone(w.everPosted[sent:])

		w.restart(backup)
		w.batcher.base = unreadableBlocks{w}
		if w.tryRound() == nil {
			t.Fatal("it rebased with no block to read")
		}
		w.reorg(chain.Reorg{Depth: 23, Orphans: chain.Drop})
		w.restart(w.snapshot())
		w.run(1)
		w.wantUnrecorded(fare.ID(w.genesis.Chain), protocol.RecordsLost)
		w.wantAdmit(fare, secondGate, protocol.OutcomeUnknown)

		later := w.request(pay, alice, bob, startingBalance)
		w.offerUntilTaken(later, protocol.MaxReorgDepth+3)
		w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Orphans: chain.Drop, Inject: lost})
		w.run(untilFinal)
		w.wantFinal(later.ID(w.genesis.Chain))
	}
}

// N131. Reorgs drop every batch that the disks lack before any leader has seen one, and the last brings them back.
func TestALossThatOnlyAnEndedForkShowsIsFenced(t *testing.T) {
	for name, test := range map[string]struct {
		age         int
		laterReorgs int
	}{
		"empty disks":              {},
		"a backup":                 {age: 100},
		"a backup, and more forks": {age: 100, laterReorgs: 3},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.run(test.age)
			var backup []byte
			if test.age > 0 {
				backup = w.snapshot()
			}
			sent := len(w.everPosted)
			w.run(20)
			fare := w.request(pay, alice, bob, 275)
			w.wantAdmit(fare, firstGate, "")
			w.run(3)
			lost := slices.Clone(w.everPosted[sent:])
			w.reorg(chain.Reorg{Depth: 23, Orphans: chain.Drop})
			for range test.laterReorgs {
				w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
			}

			w.restart(backup)
			if !w.crashAfter(1) {
				t.Fatal("it committed nothing")
			}
			w.run(1)
			w.wantUnrecorded(fare.ID(w.genesis.Chain), protocol.RecordsLost)
			w.wantAdmit(fare, secondGate, protocol.OutcomeUnknown)

			later := w.request(pay, alice, bob, startingBalance)
			w.offerUntilTaken(later, protocol.MaxReorgDepth+3)
			w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Orphans: chain.Drop, Inject: lost})
			w.run(untilFinal)
			w.wantFinal(later.ID(w.genesis.Chain))
			w.wantAdmit(w.request(pay, carol, bob, 1), firstGate, "") // the same forks are not taken for another loss
		})
	}
}

// The batches of the ended fork are its own, though it was away when they were dropped, and has abandoned some since.
func TestReorgsDuringAPowerCutAreNotTakenForALoss(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	for _, outage := range []int{0, int(protocol.MinDeadline)} {
		w.confirm(w.request(pay, alice, bob, 1))
		w.run(5)
		w.restart(w.snapshot())
		w.reorg(chain.Reorg{Depth: 20, Orphans: chain.Drop})
		w.mine(outage)
		w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
		w.run(untilFinal)
		w.wantUnrecorded(protocol.Hash{1}, protocol.NotFound)
	}
}

// neverPauses is a sequencer that censors the queue.
type neverPauses struct{ FaultHooks }

func (neverPauses) WrapPauseReason(error) error { return nil }

// N1527.
func TestACensorTooWaitsForItsFence(t *testing.T) {
	w := newWorld(t)
	w.confirm(w.request(pay, alice, bob, 1))
	w.run(2)
	w.restart(nil)
	w.run(2)
	w.batcher.FaultHooks = neverPauses{}
	if refusal := w.offer(w.request(pay, alice, bob, 1)); refusal != errLostBatches {
		t.Errorf("the tap gets %v", refusal)
	}
}
