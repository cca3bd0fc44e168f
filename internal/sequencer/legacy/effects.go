package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A batch's effects are its entries of Machine.executed, less the IDs that follow from its operations. With them
// a restore fills that table on many cores. Each is its distance from the last position, above these flags.
const (
	hasAttempt = 1 << iota // in 8 bytes
	isForced               // so its ID and its index in the queue follow
	positionUnit
)

// batchesPerRound are read while as many before them are executed.
const batchesPerRound = 16

var errBadEffects = errors.New("the effects of a batch do not match its operations")

func (m *Machine) encodeEffects(from, to protocol.Position) []byte {
	entries := m.executed.between(from, to)
	queued := m.forced[countForcedBelow(m.forced, from):]
	effects := make([]byte, 0, binary.MaxVarintLen64+9*entries.count())
	var last protocol.Position
	for position, entry := range entries.all {
		head := uint64(position-last)*positionUnit + min(entry.admittedBy, 1)*hasAttempt
		if len(queued) > 0 && queued[0].position == position {
			head += isForced
		}
		effects = binary.AppendUvarint(effects, head)
		if head&hasAttempt != 0 {
			effects = binary.BigEndian.AppendUint64(effects, entry.admittedBy)
		}
		if head&isForced != 0 {
			effects = binary.AppendUvarint(append(effects, queued[0].id[:]...), uint64(queued[0].index))
			queued = queued[1:]
		}
		last = position
	}
	return effects
}

// outcomes yields each of a batch's operations, and whether it is a request that took effect.
func (f failures) outcomes(ops protocol.Ops) iter.Seq2[*protocol.Op, bool] {
	return func(yield func(*protocol.Op, bool) bool) {
		left := f
		requests := 0
		for _, op := range ops.All() {
			tookEffect := false
			if op.Kind != protocol.KindAdvance {
				tookEffect = !takeIfFirst(&left.void, requests) && !takeIfFirst(&left.tries, requests)
				requests++
			}
			if !yield(op, tookEffect) {
				return
			}
		}
	}
}

// loaded is a batch that has been read back, and what it adds to the machine's tables.
type loaded struct {
	ops      []protocol.Op
	paid     []bool // which of those took effect
	executed []applied
	forced   []forced
	err      error
}

// decodeOps returns the places of those that took effect.
func (l *loaded) decodeOps(ops protocol.Ops, failed failures) (paid []int32) {
	l.ops = l.ops[:0]
	for op, tookEffect := range failed.outcomes(ops) {
		if tookEffect {
			paid = append(paid, int32(len(l.ops)))
		}
		l.ops = append(l.ops, *op)
	}
	return paid
}

func (l *loaded) decode(ops protocol.Ops, effects []byte, failed failures, names *rollup.Keys) error {
	paid := l.decodeOps(ops, failed)
	l.paid = make([]bool, len(l.ops))
	for _, place := range paid {
		l.paid[place] = true
	}
	unnamed := make([]int, 0, len(paid)) // the places of their entries in executed
	l.executed = l.executed[:0]
	l.forced = nil
	d := fields.NewDecoder(effects)
	for entry := (applied{}); d.More(); l.executed = append(l.executed, entry) {
		head := d.Varint()
		entry = applied{position: entry.position + protocol.Position(head/positionUnit)}
		if head&hasAttempt != 0 {
			entry.admittedBy = binary.BigEndian.Uint64(d.Fixed(8))
		}
		if head&isForced != 0 {
			entry.id = protocol.Hash(d.Fixed(len(entry.id)))
			l.forced = append(l.forced, forced{id: entry.id, position: entry.position, index: protocol.QueueIndex(d.Varint())})
		} else {
			unnamed = append(unnamed, len(l.executed))
		}
	}
	if d.Failed() || len(unnamed) != len(paid) {
		return errBadEffects
	}
	l.hash(paid, names, func(i int, id protocol.Hash) { l.executed[unnamed[i]].id = id })
	return nil
}

// hash finds the IDs of the requests at some places in ops.
func (l *loaded) hash(places []int32, names *rollup.Keys, found func(i int, id protocol.Hash)) {
	var request protocol.Request
	touched := 0
	protocol.RequestIDs(names.Chain, len(places), func(i int) *protocol.Request {
		place := int(places[i])
		if place >= touched {
			touched = min(place+tapsPerWarming, len(l.ops))
			names.Touch(l.ops[place:touched])
		}
		request = names.Request(&l.ops[place])
		return &request
	}, found)
}

func (l *loaded) load(b *batch, names *rollup.Keys) error {
	ops, opsErr := blob.All(b.tx.ops)
	effects, effectsErr := blob.All(b.effects)
	if err := cmp.Or(opsErr, effectsErr); err != nil {
		return fmt.Errorf("reading batch %d: %w", b.tx.BatchRef().Number, err)
	}
	return l.decode(ops, effects, b.failed, names)
}

// reload makes the batches that a snapshot names the unfinalized ones.
func (m *Machine) reload(batches []batch) error {
	m.unfinalized = batches
	names := m.unsafeState.Keys() // the finalized state has numbered all that the queue is known to hold
	loading := make([]loaded, batchesPerRound)
	ready := make([]loaded, batchesPerRound)
	var due []batch
	for _, next := range append(slices.Collect(slices.Chunk(batches, batchesPerRound)), nil) {
		var err error
		m.urgent(2+len(next), func(job int) {
			switch job {
			case 0:
				err = m.redo(due, ready)
			case 1:
				for i := range due {
					m.index(&ready[i])
				}
			default:
				loading[job-2].err = loading[job-2].load(&next[job-2], &names)
			}
		})
		for i := range next {
			err = cmp.Or(err, loading[i].err)
		}
		if err != nil {
			return err
		}
		ready, loading = loading, ready
		due = next
	}
	m.openedAt = m.queuePlace()
	return nil
}

// redo executes batches that have been read back, and notes where each begins and ends.
func (m *Machine) redo(batches []batch, read []loaded) error {
	for i := range batches {
		b := &batches[i]
		b.start = m.queuePlace()
		if b.forged != nil {
			settlement.ExecuteDecoded(m.unsafeState, read[i].ops, b.forged)
		} else if !m.unsafeState.Redo(read[i].ops, read[i].paid, m.urgent) {
			return errBadEffects
		}
		b.end = m.unsafeState.Position()
	}
	return nil
}

func (m *Machine) index(l *loaded) {
	for _, entry := range l.executed {
		m.executed.add(entry)
	}
	m.forced = append(m.forced, l.forced...)
}
