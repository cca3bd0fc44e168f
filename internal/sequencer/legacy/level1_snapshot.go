package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy/legacypb"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The released program's snapshot holds every batch that is not final, and every passage.

func (s *snapshot) writeReleased(w *codec.Writer, finalized settlement.Checkpoint) {
	w.Bytes(versioned.Marshal(s.head))
	finalized.Write(w)
	w.Len(len(s.unfinalized))
	for _, b := range s.unfinalized {
		writeBatch(w, b.tx, b.forged)
		w.Uint(uint64(b.postBy))
	}
	w.Bytes(s.open.ops)
	writeAttempts(w, s.executed)
	w.Len(len(s.attempts.unposted.volumes))
	var previous protocol.Position
	for _, v := range s.attempts.unposted.volumes {
		v.write(w, previous)
		previous = v.last()
	}
	s.writeBooks(w)
	if s.rebase != nil {
		s.rebase.write(w, func(old *abandoned) {
			ops, _ := blob.All(old.ops) // they are in memory
			w.Bytes(ops)
		})
		writeAdmissions(w, s.rebase.before.entries().count(), s.admissions)
	}
}

func (m *Machine) restoreReleased(r *codec.Reader, head *legacypb.SnapshotHead) {
	finalized := settlement.ReadCheckpoint(r, m.genesis)
	if !r.OK() {
		return
	}
	m.startFrom(finalized)
	m.prepareStates()
	for range r.Each {
		tx, forged := readBatch(r, m.genesis.Chain)
		postBy := r.Height()
		if r.OK() {
			m.replay(tx, batch{forged: forged, postBy: postBy}, nil)
		}
	}
	open := protocol.Ops(r.Bytes())
	m.openFailed = m.replayOps(open, nil, nil)
	for _, op := range open.All() {
		m.open.Add(op)
	}
	readAttempts(r, m.executed.entries())
	var previous protocol.Position
	for range r.Each {
		v := readVolume(r, previous)
		if len(v.entries) == 0 {
			r.Fail(errors.New("a volume has no passages"))
			return
		}
		m.attempts.unposted.volumes = append(m.attempts.unposted.volumes, v)
		previous = v.last()
	}
	m.readBooks(r)
	if head.GetRebase() != nil {
		m.rebase = readRebase(r, head.GetRebase(), func(old *abandoned) { old.ops = blob.InMemory(r.Bytes()) })
		m.rebase.before = readAdmissions(r)
	}
}

// writeAttempts leaves out the IDs and positions, which follow from the batches.
func writeAttempts(w *codec.Writer, executed entryRuns) {
	w.Len(executed.count())
	for _, entry := range executed.all {
		w.Uint(entry.admittedBy)
	}
}

// readAttempts fills in the entries that replaying the batches has just made, and that nothing shares yet.
func readAttempts(r *codec.Reader, executed entryRuns) {
	count := r.Uint()
	if count != uint64(executed.count()) {
		r.Fail(fmt.Errorf("there are %d attempts for %d requests", count, executed.count()))
	}
	for _, entry := range executed.all {
		entry.admittedBy = r.Uint()
	}
}

func writeAdmissions(w *codec.Writer, count int, before storedAdmissions) {
	w.Len(count)
	_ = before.each(func(entry applied) { // they are in memory
		w.Fixed(entry.id[:])
		w.Uint(entry.admittedBy)
	})
}

func readAdmissions(r *codec.Reader) admissions {
	var all []byte
	for range r.Each {
		id := r.Hash()
		all = binary.BigEndian.AppendUint64(append(all, id[:]...), r.Uint())
	}
	var stored storedAdmissions
	for piece := range slices.Chunk(all, generationSize*admissionSize) {
		stored.pieces = append(stored.pieces, blob.InMemory(piece))
	}
	var before admissions
	r.Fail(before.load(stored))
	return before
}

func writeBatch(w *codec.Writer, tx *Sealed, forged []bool) {
	encoded, _ := tx.Encode() // it is in memory
	w.Bytes(encoded)
	places := forgedPlaces(forged)
	w.Len(len(places))
	for _, place := range places {
		w.Uint(place)
	}
}

func readBatch(r *codec.Reader, chain protocol.Hash) (*protocol.Tx, []bool) {
	tx := r.Tx(chain)
	var places []uint64
	for range r.Each {
		places = append(places, r.Uint())
	}
	if !r.OK() {
		return nil, nil
	}
	forged, err := forgedFlags(tx, places)
	r.Fail(err)
	return tx, forged
}
