package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	smallBacklog = 16 << 10
	// A posted payment is its signature and a little more.
	fewestInBacklog, mostInBacklog = smallBacklog / 128, smallBacklog / 64
)

// promptGroup leads in the world's term, and applies at once.
type promptGroup struct {
	Group
	world *world
}

func (promptGroup) Status() raft.Status { return raft.Status{Leading: true, Term: 1} }

func (g promptGroup) Propose(command []byte, done func(any, error)) {
	done(g.world.apply(command), nil)
}

// fillBacklog follows the tip, taps until it is told that the backlog is full, and returns what was confirmed.
func (w *world) fillBacklog() (confirmed []protocol.Hash) {
	w.t.Helper()
	w.batcher.MaxBacklog = smallBacklog
	w.round()
	for len(confirmed) <= mostInBacklog {
		payment := w.request(pay, int(w.nonce%2), int(1-w.nonce%2), 1)
		var refusal error
		w.batcher.order([]ordering.Tap{{Request: *payment}}, func(_ ordering.Verdicts, err error) { refusal = err })
		if protocol.CodeOf(refusal) == protocol.BacklogFull {
			return confirmed
		}
		w.must(refusal)
		confirmed = append(confirmed, payment.ID(w.genesis.Chain))
	}
	w.t.Fatalf("%d payments were confirmed into a backlog of %d bytes", len(confirmed), smallBacklog)
	return nil
}

// afterDroppedCatchUp returns a world in which three full backlogs were posted, and then dropped by a reorg.
func afterDroppedCatchUp(t *testing.T) (w *world, confirmed []protocol.Hash) {
	w = newWorld(t)
	w.run(100)
	for range 3 {
		confirmed = append(confirmed, w.fillBacklog()...)
		w.mine(1)
		w.run(2)
	}
	w.round()
	w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop})
	return w, confirmed
}

func TestBatchesThatAReorgDropsDoNotFillTheBacklog(t *testing.T) {
	w, confirmed := afterDroppedCatchUp(t)
	more := w.fillBacklog()
	if len(more) < fewestInBacklog {
		t.Fatalf("after the reorg the backlog was full with only %d new payments", len(more))
	}
	w.run(untilFinal)
	for _, id := range append(confirmed, more...) {
		w.wantFinal(id)
	}
}

func TestReorgsMakeNoRoomForWhatWasNeverPosted(t *testing.T) {
	w, _ := afterDroppedCatchUp(t)
	w.fillBacklog()
	wantNoRoom := func(after string) {
		t.Helper()
		if more := w.fillBacklog(); len(more) > 0 {
			t.Fatalf("after %s, %d payments were confirmed into a full backlog", after, len(more))
		}
	}
	for range 3 {
		w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop})
		wantNoRoom("another reorg")
	}
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.restart(w.snapshot())
	wantNoRoom("a restart")
}

func TestWhatARebaseRunsAgainHasNeverBeenPosted(t *testing.T) {
	w, _ := afterDroppedCatchUp(t)
	w.mine(200)
	if more := w.fillBacklog(); len(more) > 0 || w.syncStatuses["stale"] != 1 {
		t.Fatalf("%d payments were confirmed on top of three backlogs, with the sync statuses %v", len(more), w.syncStatuses)
	}
	w.mine(1)
	if len(w.fillBacklog()) < fewestInBacklog {
		t.Fatal("posting them made no room")
	}
}
