package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A change to the finalized state begins with its kind.
const (
	// queueChange is followed by entries.
	queueChange = iota + 1
	// batchChange is followed by a batch's operations, in a sixth of their room. A payment has only what a state
	// goes by: its sender plus 1, its payee above a bit that says whether it took effect, and then its amount,
	// nonce and expiry, each XOR the last payment's. Any other is a 0, a length, and its usual encoding.
	batchChange
)

var errBadChange = errors.New("a change to the final state is malformed, or does not follow from the one before")

func encodeQueueChange(entries []protocol.Entry) []byte {
	change := append(make([]byte, 0, 1+len(entries)*protocol.EntrySize), queueChange)
	for i := range entries {
		change = entries[i].Append(change)
	}
	return change
}

// encodeBatchChange takes operations that hold no forgery.
func encodeBatchChange(ops protocol.Ops, failed failures) []byte {
	change := append(make([]byte, 0, len(ops)/5), batchChange)
	var last protocol.Op
	for op, paid := range failed.outcomes(ops) {
		if op.Kind != protocol.KindPay {
			whole := op.Append(nil)
			change = append(binary.AppendUvarint(append(change, 0), uint64(len(whole))), whole...)
			continue
		}
		payee := 2 * uint64(op.To)
		if paid {
			payee++
		}
		change = binary.AppendUvarint(change, uint64(op.From)+1)
		change = binary.AppendUvarint(change, payee)
		change = binary.AppendUvarint(change, uint64(op.Amount^last.Amount))
		change = binary.AppendUvarint(change, uint64(op.Nonce^last.Nonce))
		change = binary.AppendUvarint(change, uint64(op.Expiry^last.Expiry))
		last = *op
	}
	return change
}

// decodedChange has entries or operations. It may be filled again and again.
type decodedChange struct {
	entries []protocol.Entry
	ops     []protocol.Op
	paid    []bool
	err     error
}

func (c *decodedChange) load(stored blob.Blob) error {
	change, err := blob.All(stored)
	if err != nil {
		return fmt.Errorf("reading a change to the final state: %w", err)
	}
	*c = decodedChange{ops: c.ops[:0], paid: c.paid[:0]}
	d := fields.NewDecoder(change)
	switch d.Byte() {
	case queueChange:
		c.entries, err = protocol.DecodeEntries(d.TakeRest())
	case batchChange:
		c.decodeOps(&d)
	default:
		return errBadChange
	}
	if d.Failed() || err != nil {
		return errBadChange
	}
	return nil
}

func (c *decodedChange) decodeOps(d *fields.Decoder) {
	for pay := (protocol.Op{Kind: protocol.KindPay}); d.More(); {
		sender := d.Varint()
		if sender == 0 {
			for _, op := range protocol.Ops(d.Bytes(d.Varint())).All() {
				c.ops = append(c.ops, *op)
				c.paid = append(c.paid, false) // only a payment's is read
			}
			continue
		}
		payee := d.Varint()
		pay.From = protocol.AccountIndex(sender - 1)
		pay.To = protocol.AccountIndex(payee / 2)
		pay.Amount ^= protocol.Amount(d.Varint())
		pay.Nonce ^= protocol.Nonce(d.Varint())
		pay.Expiry ^= protocol.Height(d.Varint())
		c.ops = append(c.ops, pay)
		c.paid = append(c.paid, payee%2 == 1)
	}
}

// redoChanges reads some while as many before them are executed.
func redoChanges(state *rollup.State, changes []blob.Blob, run parallel.Runner) (err error) {
	loading := make([]decodedChange, 0, batchesPerRound)
	ready := make([]decodedChange, 0, batchesPerRound)
	for _, next := range append(slices.Collect(slices.Chunk(changes, batchesPerRound)), nil) {
		loading = loading[:len(next)]
		run(1+len(next), func(job int) {
			if job > 0 {
				loading[job-1].err = loading[job-1].load(next[job-1])
				return
			}
			for i := 0; i < len(ready) && err == nil; i++ {
				err = ready[i].redo(state, run)
			}
		})
		for i := range loading {
			err = cmp.Or(err, loading[i].err)
		}
		if err != nil {
			return err
		}
		ready, loading = loading, ready
	}
	return nil
}

func (c *decodedChange) redo(state *rollup.State, run parallel.Runner) error {
	if len(c.entries) > 0 {
		state.Enqueue(c.entries)
	}
	if !state.Redo(c.ops, c.paid, run) {
		return errBadChange
	}
	return nil
}
