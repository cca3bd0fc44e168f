package machine

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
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
	// InTurn is called from a job with the work of one block, and may wait before it runs that.
	InTurn func(work func())
	// Report is called from a job, with a state that matches settlement's, or
	// with an error, on which the node must halt.
	Report func(protocol.Commitment, error)
}

// AuditAtOnce returns an Audit that runs each job before it returns.
func AuditAtOnce(run parallel.Runner, report func(protocol.Commitment, error)) Audit {
	return Audit{
		Later: func(job func()) func() {
			job()
			return func() {}
		},
		Run:    run,
		InTurn: func(work func()) { work() },
		Report: report,
	}
}

// finalizedState is the rollup after a block that no reorg can reach. Only jobs touch its engine.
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
		checkpoint.State.OmitRequests()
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

func (f *finalizedState) enqueue(entries []protocol.Entry) {
	f.audit.Later(func() {
		f.engine.State.Enqueue(entries)
		f.noteChange(func() []byte { return encodeQueueChange(entries) })
	})
}

func (f *finalizedState) startRules(starts Starts) {
	f.audit.Later(func() {
		starts.applyTo(f.engine.State)
		f.saved = nil
	})
}

// finalize takes the state to a block that has become final, given the batches up to that, and compares the result with settlement's.
// They differ only by a bug or a bad machine. Then what this sequencer confirms can no longer be believed.
func (f *finalizedState) finalize(batches []batch, settled protocol.Commitment) {
	work := func() {
		for i := 0; i < len(batches) && f.failure == nil; i++ {
			f.failure = f.execute(&batches[i])
		}
		if f.failure != nil {
			return
		}
		f.lead(Lead{Clock: settled.Clock})
		f.engine.Height = settled.Height
		f.engine.Batch = settled.Batch
		f.engine.State.Pack(f.audit.Run)
		if ours := f.engine.Commit(); ours != settled {
			f.audit.Report(ours, fmt.Errorf("the sequencer's state after batch %d differs from settlement's: it has %+v, and the base chain %+v",
				settled.Batch.Number, ours, settled))
			return
		}
		f.audit.Report(settled, nil)
	}
	f.audit.Later(func() { f.audit.InTurn(work) })
}

func (f *finalizedState) lead(l Lead) {
	if state := f.engine.State; l.Clock > state.Clock() || l.BatchClock > state.BatchClock() {
		l.run(state, nil)
		f.noteChange(func() []byte { return encodeLeadChange(l) })
	}
}

func (f *finalizedState) execute(b *batch) error {
	ops, err := b.readOps()
	if err != nil || b.forged != nil {
		f.saved = nil
	}
	if err != nil {
		return err
	}
	f.lead(b.lead)
	charged := make([]bool, 0, b.Batch.Shape.Requests)
	settlement.ExecuteOps(f.engine.State, ops, b.forged, func(r rollup.Receipt) {
		if !r.Queued {
			charged = append(charged, r.Failure == "")
		}
	})
	f.noteChange(func() []byte { return encodeBatchChange(ops, charged) })
	return nil
}

// clone waits for a copy of the state as it is now.
func (f *finalizedState) clone() (state *rollup.State, failure error) {
	f.audit.Later(func() {
		state = f.engine.State.Clone()
		failure = f.failure
	})()
	return state, failure
}
