package legacy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// admissionSize is that of an ID and an attempt.
const admissionSize = len(protocol.Hash{}) + 8

// admissions is the requests that were not final when a rebase began. It is the machine's
// own table of that moment, so setting it aside costs nothing however much is unfinalized.
type admissions struct {
	positions
	// next is the entries after the last that was found. Requests mostly come back in their
	// old order, so this spares a search of every generation. No result depends on it.
	next []row
	// stored gives the storedAdmissions for a snapshot.
	stored func(wait bool) any
}

// storedAdmissions has the whole ID and the attempt of each.
type storedAdmissions struct {
	pieces []blob.Blob
	err    error
}

// setAside returns the admissions of a rebase that begins now.
func (m *Machine) setAside() admissions {
	open := batch{tx: &Sealed{ops: blob.InMemory(m.open.Ops())}, failed: m.openFailed}
	ids := &wholeIDs{batches: append(slices.Clone(m.unfinalized), open), forced: m.forced, names: m.unsafeState.Keys()}
	entries := m.executed.entries()
	keep := m.keeper()
	return admissions{positions: m.executed, stored: m.storage.Start(func() any { return storeAdmissions(entries, ids, keep) })}
}

// storeAdmissions cuts the entries up by their count alone, since replicas may differ in where their generations begin.
func storeAdmissions(entries entryRuns, ids *wholeIDs, keep blob.Keeper) (stored storedAdmissions) {
	var piece []byte
	left := entries.count()
	for position, entry := range entries.all {
		id, err := ids.next(position, entry.id)
		if err != nil {
			return storedAdmissions{err: err}
		}
		if piece == nil {
			piece = make([]byte, 0, min(left, generationSize)*admissionSize)
		}
		piece = binary.BigEndian.AppendUint64(append(piece, id[:]...), entry.admittedBy)
		left--
		if len(piece) == cap(piece) {
			stored.pieces = append(stored.pieces, keep(piece))
			piece = nil
		}
	}
	return stored
}

// wholeIDs hashes again the IDs that the machine's table has shortened, in the order of their positions.
type wholeIDs struct {
	batches []batch
	forced  []forced
	names   rollup.Keys

	hashed []protocol.Hash // what is left of the last batch that was read
	loaded loaded
}

func (w *wholeIDs) next(position protocol.Position, short shortID) (id protocol.Hash, err error) {
	for len(w.hashed) == 0 && len(w.batches) > 0 {
		ops, err := blob.All(w.batches[0].tx.ops)
		if err != nil {
			return id, fmt.Errorf("reading what a rebase has undone: %w", err)
		}
		paid := w.loaded.decodeOps(ops, w.batches[0].failed)
		w.hashed = make([]protocol.Hash, len(paid))
		w.loaded.hash(paid, &w.names, func(i int, id protocol.Hash) { w.hashed[i] = id })
		w.batches = w.batches[1:]
	}
	switch {
	case len(w.forced) > 0 && w.forced[0].position == position:
		id = w.forced[0].id
		w.forced = w.forced[1:]
	case len(w.hashed) > 0:
		id = w.hashed[0]
		w.hashed = w.hashed[1:]
	}
	if shorten(id) != short {
		return id, errBadEffects
	}
	return id, nil
}

// each reads the pieces back.
func (s storedAdmissions) each(visit func(applied)) error {
	for _, stored := range s.pieces {
		piece, err := blob.All(stored)
		if err != nil {
			return fmt.Errorf("reading the attempts that a rebase has undone: %w", err)
		}
		for ; len(piece) >= admissionSize; piece = piece[admissionSize:] { // their positions no longer mean anything
			visit(applied{id: protocol.Hash(piece), admittedBy: binary.BigEndian.Uint64(piece[len(protocol.Hash{}):])})
		}
	}
	return nil
}

// load fills admissions that are empty.
func (a *admissions) load(stored storedAdmissions) error {
	a.stored = func(bool) any { return stored }
	return stored.each(a.add)
}

func (a *admissions) admittedBy(id protocol.Hash) uint64 {
	short := shorten(id)
	from := a.next
	if len(from) == 0 || from[0].id != short {
		from = a.findFrom(short).rows
	}
	if from == nil {
		return noAttempt
	}
	a.next = from[1:]
	return from[0].admittedBy
}
