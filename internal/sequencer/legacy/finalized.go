package legacy

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Audit is how a Machine has its final state kept and checked. Hashing the state
// takes tens of milliseconds a block, which no tap should wait for.
type Audit struct {
	// Later runs jobs one at a time, in order, and may return before they have run.
	// The function that it returns waits until this job has. Whoever writes a snapshot calls it too.
	Later func(job func()) (wait func())
	Run   parallel.Runner
	// InTurn is called from a job with the work of one block, and may wait before it runs that. It may be nil.
	InTurn func(work func())
	// Report is called from a job, with a state that matches settlement's, or
	// with an error, on which the node must halt.
	Report func(protocol.Commitment, error)
}

func (a *Audit) laterInTurn(work func()) {
	if a.InTurn == nil {
		a.Later(work)
		return
	}
	a.Later(func() { a.InTurn(work) })
}

// finalizedState is the state after the last final batch. Only jobs touch its engine.
type finalizedState struct {
	audit  Audit
	engine *settlement.Engine
	// failure is why a batch could not be read. The engine is then of no use, and the storage stops the node.
	failure error

	saved *savedState // nil if the next snapshot has to write the whole state
	// These are leastSavedAccounts and leastChangeCost, except in tests.
	leastAccounts, leastCost int
}

func (f *finalizedState) replace(checkpoint settlement.Checkpoint) {
	f.audit.Later(func() {
		f.engine = settlement.NewEngine(checkpoint, f.audit.Run)
		f.failure = nil
		f.saved = nil
	})
}

// hash hashes the whole state now. Left to the first batch that becomes final,
// that would come two minutes into the load, and its allocations would stall taps.
func (f *finalizedState) hash() {
	f.audit.Later(func() { f.engine.Commit() })
}

// jobsSoFar returns a function that waits until all that the state has been given by now is done.
func (f *finalizedState) jobsSoFar() (wait func()) { return f.audit.Later(func() {}) }

func (f *finalizedState) enqueue(entries []protocol.Entry) {
	f.audit.Later(func() {
		f.engine.State.Enqueue(entries)
		f.noteChange(func() []byte { return encodeQueueChange(entries) })
	})
}

func (f *finalizedState) startOrders(from protocol.Height) {
	f.audit.Later(func() {
		if f.engine.State.OrdersFrom() == protocol.Never {
			f.engine.State.StartOrders(from)
			f.saved = nil
		}
	})
}

// finalize executes batches that have become final, and compares the result with
// settlement's. They differ only by a bug or a bad machine, since the leader posts
// no forgery. Then what this sequencer confirms can no longer be believed.
func (f *finalizedState) finalize(batches []batch, settled protocol.Commitment) {
	f.audit.laterInTurn(func() {
		engine := f.engine
		for i := 0; i < len(batches) && f.failure == nil; i++ {
			f.failure = f.execute(&batches[i])
		}
		if f.failure != nil {
			return
		}
		engine.Height = settled.Height
		engine.Batch = settled.Batch
		if engine.State.Clock() != settled.Clock {
			return // a fallback came after the last batch; compare after the next
		}
		if ours := engine.Commit(); ours != settled {
			f.audit.Report(ours, fmt.Errorf("the sequencer's state after batch %d differs from settlement's: it has %+v, and the base chain %+v",
				settled.Batch.Number, ours, settled))
			return
		}
		f.audit.Report(settled, nil)
	})
}

func (f *finalizedState) execute(b *batch) error {
	ops, err := b.execute(f.engine.State)
	if err != nil || b.forged != nil {
		f.saved = nil
	}
	f.noteChange(func() []byte { return encodeBatchChange(ops, b.failed) })
	return err
}

// clone returns a function that waits for a copy of the state as it is now.
func (f *finalizedState) clone() func() (settlement.Checkpoint, error) {
	var copied settlement.Checkpoint
	var failure error
	wait := f.audit.Later(func() {
		copied = f.engine.Clone()
		failure = f.failure
	})
	return func() (settlement.Checkpoint, error) {
		wait()
		return copied, failure
	}
}
