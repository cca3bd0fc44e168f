package ordering

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Snapshot captures the machine. The function that it returns may be called
// later, from any goroutine. The unsafe state is left out: it follows from the rest.
func (m *Machine) Snapshot() func(io.Writer) error {
	finalized := m.finalized.clone()
	unfinalized := slices.Clone(m.unfinalized)
	open := m.open.Ops()
	executed := m.executed.entries()
	dropped := m.dropped.History()
	declined := m.declined.History()
	syncState := m.syncState
	staged := m.staged
	var unfinished *rebase
	var before entryRuns
	if m.rebase != nil {
		unfinished = new(*m.rebase) // the elements of its lists never change
		before = m.rebase.before.entries()
	}
	return func(out io.Writer) error {
		return codec.Write(out, func(w *codec.Writer) {
			finalized().Write(w)
			w.Len(len(unfinalized))
			for _, b := range unfinalized {
				writeBatch(w, b.tx, b.forged)
				w.Uint(uint64(b.postBy))
			}
			w.Bytes(open)
			writeAttempts(w, executed)
			syncState.write(w)
			w.Len(len(dropped))
			for _, d := range dropped {
				w.Fixed(d.Key[:])
				w.Bytes([]byte(d.Value.failure))
				w.Uint(d.Value.instead)
				w.Uint(d.Value.admittedBy)
			}
			w.Len(len(declined))
			for _, d := range declined {
				w.Fixed(d.Key.request[:])
				w.Uint(d.Key.number)
				w.Bytes([]byte(d.Value))
			}
			w.Len(len(staged))
			for _, piece := range staged {
				w.Bytes(piece)
			}
			writeBool(w, unfinished != nil)
			if unfinished != nil {
				unfinished.write(w)
				writeAdmissions(w, before)
			}
		})
	}
}

// Restore replaces the machine by a snapshot. After an error it must not be used.
func (m *Machine) Restore(in io.Reader) error {
	return codec.Read(in, func(r *codec.Reader) {
		finalized := settlement.ReadCheckpoint(r, m.genesis)
		if !r.OK() {
			return
		}
		m.rebase = nil
		m.staged = nil
		m.forgetFailures()
		m.startFrom(finalized)
		for range r.Each {
			tx, forged := readBatch(r, m.genesis.Chain)
			postBy := r.Height()
			if r.OK() {
				m.replay(tx, forged, postBy)
			}
		}
		open := protocol.Ops(r.Bytes())
		settlement.ExecuteOps(m.unsafeState, open, nil, m.record)
		for _, op := range open.All() {
			m.open.Add(op)
		}
		readAttempts(r, m.executed.entries())
		m.syncState = readSyncState(r)
		for range r.Each {
			m.dropped.Push(r.Hash(), drop{failure: protocol.Code(r.Bytes()), instead: r.Uint(), admittedBy: r.Uint()})
		}
		for range r.Each {
			m.declined.Push(attempt{r.Hash(), r.Uint()}, protocol.Code(r.Bytes()))
		}
		for range r.Each {
			m.staged = append(m.staged, r.Bytes())
		}
		if readBool(r) {
			m.rebase = readRebase(r)
			m.rebase.before = readAdmissions(r)
		}
	})
}

// writeAttempts leaves out the IDs and positions, which follow from the tail.
func writeAttempts(w *codec.Writer, executed entryRuns) {
	w.Len(executed.count())
	for entry := range executed.all {
		w.Uint(entry.admittedBy)
	}
}

// readAttempts fills in the entries that replaying the tail has just made, and that nothing shares yet.
func readAttempts(r *codec.Reader, executed entryRuns) {
	count := r.Uint()
	if count != uint64(executed.count()) {
		r.Fail(fmt.Errorf("there are %d attempts for %d requests", count, executed.count()))
	}
	for entry := range executed.all {
		entry.admittedBy = r.Uint()
	}
}

func writeAdmissions(w *codec.Writer, before entryRuns) {
	w.Len(before.count())
	for entry := range before.all { // their positions no longer mean anything
		w.Fixed(entry.id[:])
		w.Uint(entry.admittedBy)
	}
}

func readAdmissions(r *codec.Reader) admissions {
	var before admissions
	for range r.Each {
		before.add(applied{id: r.Hash(), admittedBy: r.Uint()})
	}
	return before
}

func (k *syncState) write(w *codec.Writer) {
	w.Uint(uint64(k.known.Through))
	w.Uint(uint64(k.known.Next))
	k.seen.write(w)
	w.Uint(k.revision)
	w.Uint(uint64(k.heldUntil))
	w.Uint(uint64(k.inheritedPostBy))
}

func readSyncState(r *codec.Reader) syncState {
	return syncState{
		known:           Cursor{Through: r.Height(), Next: protocol.QueueIndex(r.Uint())},
		seen:            readTip(r),
		revision:        r.Uint(),
		heldUntil:       r.Height(),
		inheritedPostBy: r.Height(),
	}
}

func (b *rebase) write(w *codec.Writer) {
	w.Uint(uint64(b.clock))
	w.Uint(b.instead)
	writeBool(w, b.rerunning)
	w.Len(len(b.abandoned))
	for _, old := range b.abandoned {
		w.Bytes(old.ops)
		w.Len(len(old.failed))
		for _, place := range old.failed {
			w.Len(place)
		}
	}
	w.Len(len(b.undone))
	for i := range b.undone { // their positions no longer mean anything
		w.Fixed(b.undone[i].id[:])
		w.Uint(uint64(b.undone[i].index))
	}
}

func readRebase(r *codec.Reader) *rebase {
	b := &rebase{clock: r.Height(), instead: r.Uint(), rerunning: readBool(r)}
	for range r.Each {
		old := abandoned{ops: r.Bytes()}
		for range r.Each {
			old.failed = append(old.failed, int(r.Uint()))
		}
		b.abandoned = append(b.abandoned, old)
	}
	for range r.Each {
		b.undone = append(b.undone, forced{id: r.Hash(), index: protocol.QueueIndex(r.Uint())})
	}
	return b
}

func writeBatch(w *codec.Writer, tx *protocol.Tx, forged []bool) {
	w.Bytes(tx.Encoded)
	var places []int
	for i := range forged {
		if forged[i] {
			places = append(places, i)
		}
	}
	w.Len(len(places))
	for _, i := range places {
		w.Uint(uint64(i))
	}
}

func readBatch(r *codec.Reader, chain protocol.Hash) (tx *protocol.Tx, forged []bool) {
	tx = r.Tx(chain)
	if r.OK() && tx.Batch == nil {
		r.Fail(errors.New("a batch was expected"))
	}
	for range r.Each {
		if forged == nil {
			forged = make([]bool, tx.Batch.Shape.Requests)
		}
		if i := r.Uint(); i < uint64(len(forged)) {
			forged[i] = true
		} else {
			r.Fail(errors.New("a forgery lies outside its batch"))
		}
	}
	return tx, forged
}
