package ordering

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Rebase is the command that makes the tail postable again. It adopts the order
// that the base chain has, advances to Clock, and then runs again every confirmed
// request that is not in that order.
type Rebase struct {
	Plan
	Keep protocol.BatchRef // the newest batch of ours that is posted
	// Checkpoint replaces the anchor and the kept batches, if the posted order
	// left ours too long ago to follow batch by batch. Entries then continue from
	// its height.
	Checkpoint *settlement.Checkpoint
	Adopt      []Adopted // the posted batches after Keep, or after Checkpoint
}

// Adopted is a batch taken from the base chain. It bears the sequencer's
// signature, which says nothing about the signatures inside it.
type Adopted struct {
	Tx     *protocol.Tx
	Forged []bool
}

// Encode returns the command.
func (b *Rebase) Encode() []byte {
	return codec.Encode(func(w *codec.Writer) {
		w.Fixed([]byte{commandRebase})
		b.Plan.write(w)
		w.BatchRef(b.Keep)
		w.Len(len(b.Adopt))
		for _, adopted := range b.Adopt {
			writeBatch(w, adopted.Tx, adopted.Forged)
		}
		if b.Checkpoint == nil {
			w.Len(0)
			return
		}
		w.Len(1)
		b.Checkpoint.Write(w)
	})
}

func (b *Rebase) read(r *codec.Reader, m *Machine) {
	b.Plan.read(r)
	b.Keep = r.BatchRef()
	for range r.Each {
		b.Adopt = append(b.Adopt, readBatch(r, m.genesis.Chain))
	}
	for range r.Each {
		b.Checkpoint = new(settlement.ReadCheckpoint(r, m.genesis))
	}
}

func (m *Machine) rebase(b *Rebase) error {
	if err := b.fits(m); err != nil {
		return err
	}
	m.revision, m.seen = m.revision+1, b.Tip
	wasFinal := m.final.Number
	keep := b.Keep.Number - wasFinal
	names := m.soft.Keys() // only to turn the indexes of abandoned operations back into keys
	abandoned, open := m.tail[keep:], m.open.Ops()
	keptEnd := m.forgotten
	if keep > 0 {
		keptEnd = m.tail[keep-1].end
	}
	m.took.cut(keptEnd)
	keptForced := countBelow(m.forced, keptEnd)
	undone := m.forced[keptForced:]
	m.forced = slices.Clip(m.forced[:keptForced])

	if b.Checkpoint != nil {
		m.startFrom(*b.Checkpoint)
		m.known = b.Checkpoint.Height
	} else {
		m.soft, m.tail = m.anchor.clone()().State, slices.Clone(m.tail[:keep])
		for _, kept := range m.tail {
			settlement.ExecuteOps(m.soft, kept.tx.Batch.Ops, kept.forged, nil)
		}
		m.openBatch(0)
	}
	m.learn(b.Entries, b.Through)
	again := &rerun{Machine: m, names: names, failedEntries: map[protocol.Hash]drop{}}
	for _, adopted := range b.Adopt {
		m.replay(adopted.Tx, adopted.Forged, again.observe)
	}
	again.instead = m.Head().Number + 1
	again.prolongDrops(wasFinal, b.Checkpoint != nil)
	m.advance(max(b.Clock, m.soft.Clock()), again.observe)
	for _, old := range abandoned {
		again.runAgain(old.tx.Batch.Ops, old.failed)
	}
	again.runAgain(open, nil)
	again.dropForced(undone)
	return nil
}

// fits checks everything that rebase relies on, before it changes anything.
func (b *Rebase) fits(m *Machine) error {
	known, parent := m.known, b.Keep
	if b.Checkpoint != nil {
		known, parent = b.Checkpoint.Height, b.Checkpoint.Batch
	}
	if err := b.check(m, known); err != nil {
		return err
	}
	known = max(known, b.Through)
	if outlook := m.Outlook(); !outlook.Holds(b.Keep) || m.soft.Clock() > known {
		return fmt.Errorf("the rebase keeps batch %d and knows the queue to %d, which does not fit the tail", b.Keep.Number, known)
	}
	for _, adopted := range b.Adopt {
		if batch := adopted.Tx.Batch; batch.Parent != parent || batch.Shape.ClosingClock > known {
			return fmt.Errorf("the batch to adopt after %d does not follow it", parent.Number)
		}
		parent = adopted.Tx.BatchRef()
	}
	return nil
}

const (
	// A rerun turns this many operations back into requests at a time, in jobs of this size.
	opsPerRound = 4 << 10
	opsPerJob   = 256
)

// rerun offers abandoned operations to the machine again, while no tap is confirmed. Finding
// their keys and IDs was over a third of that work and needs no order, so other cores do it.
type rerun struct {
	*Machine
	names   rollup.Keys // as they were when the operations were made
	instead uint64      // the batch that takes their place

	failedEntries map[protocol.Hash]drop // those of the queue that have failed in this rebase

	ops      []protocol.Op   // waiting to be offered
	requests []Tap           // room for what they stand for,
	ids      []protocol.Hash // and for the IDs of those
}

// runAgain offers those of some abandoned operations that had taken effect.
func (r *rerun) runAgain(ops protocol.Ops, failed []int) {
	place := 0
	for _, op := range ops.All() {
		if op.Kind == protocol.KindAdvance {
			if r.flush(); op.Clock > r.soft.Clock() { // a payment after it may spend a deposit that it credits
				r.advance(op.Clock, r.observe)
			}
			continue
		}
		if len(failed) > 0 && failed[0] == place {
			failed = failed[1:] // it failed in an adopted batch, and may well be forged
		} else if r.ops = append(r.ops, *op); len(r.ops) == opsPerRound {
			r.flush()
		}
		place++
	}
	r.flush()
}

// observe records a receipt and, of a queue entry that fails, the batch that it fails in. Every rebase
// runs an entry again, failed or not, so one that is dropped is provisional until that batch is final.
func (r *rerun) observe(receipt rollup.Receipt) {
	if r.record(receipt); !receipt.Queued || receipt.Failure == "" {
		return
	}
	id, batch := receipt.Request.ID(r.genesis.Chain), r.Head().Number+1
	r.failedEntries[id] = drop{receipt.Failure, batch}
	if d := r.dropped.Get(id); d.failure != "" {
		r.dropped.Set(id, drop{d.failure, max(d.instead, batch)})
	}
}

// prolongDrops keeps earlier drops provisional. The batch that was to make them certain may now be
// the abandoned one, whose successors can still be mined, or may lie with them inside a checkpoint.
func (r *rerun) prolongDrops(wasFinal uint64, fromCheckpoint bool) {
	for _, write := range r.dropped.History() {
		if d := r.dropped.Get(write.Key); d == write.Value && d.failure != "" && d.instead > wasFinal {
			if d.instead = max(d.instead, r.instead); fromCheckpoint {
				d.failure = protocol.NonceUsed // as in dropForced
			}
			r.dropped.Set(write.Key, d)
		}
	}
}

// dropForced records which forced requests no longer take effect. One that was not run again
// lies inside the checkpoint. It is called NonceUsed, about which a gateway asks a follower.
func (r *rerun) dropForced(undone []applied) {
	for _, entry := range undone {
		if _, found := r.took.find(entry.id); !found {
			failed := r.failedEntries[entry.id]
			r.dropped.Set(entry.id, drop{cmp.Or(failed.failure, protocol.NonceUsed), max(failed.instead, r.instead)})
		}
	}
}

func (r *rerun) flush() {
	r.requests, r.ids = slices.Grow(r.requests, len(r.ops)), slices.Grow(r.ids, len(r.ops))
	taps, ids := r.requests[:len(r.ops)], r.ids[:len(r.ops)]
	r.urgent.Chunks(len(taps), opsPerJob, func(from, to int) {
		r.names.Touch(r.ops[from:to])
		for i := from; i < to; i++ {
			taps[i].Request = r.names.Request(&r.ops[i])
			ids[i] = taps[i].Request.ID(r.genesis.Chain)
		}
	})
	for i := range taps {
		if i%tapsPerWarming == 0 {
			r.warm(taps[i:min(i+tapsPerWarming, len(taps))])
		}
		if verdict := r.offer(&taps[i].Request, ids[i], 0); verdict.Failure != "" {
			r.dropped.Set(ids[i], drop{verdict.Failure, r.instead})
		}
	}
	r.ops = r.ops[:0]
}
