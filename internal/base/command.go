package base

import (
	"cmp"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A command starts with its kind. A change of format takes a new number.
const (
	kindSubmit = 1 + iota
	kindMine
	kindReorg
)

// submitCommand offers transactions to the mempool. The node that proposed it has
// checked their signatures.
type submitCommand []submission

// submission is the transactions of one call.
type submission struct {
	attempt
	txs     []*protocol.Tx
	checked protocol.Height // the proposer found none of them in a block up to this one
}

// attempt places a call among a client's retries. One that a paused node proposes
// after a later attempt has been answered must do nothing: the client may have been
// told "refused", and by now the transaction might succeed.
type attempt struct {
	series uint64 // random, and shared by all the attempts
	number uint64 // from 0
}

// mineCommand makes a block. It names the tip that it builds on, and does nothing
// on any other, so a leader that is unsure may propose it twice.
type mineCommand struct {
	height protocol.Height
	fork   uint64
	timeMs uint64
	// batchBytes is the room that its producer gives to batches, or 0 for all that the rules allow.
	batchBytes uint64
}

// reorgCommand replaces blocks, unless one with the same id already has.
type reorgCommand struct {
	id      protocol.Hash
	timeMs  uint64
	order   chain.Reorg
	checked protocol.Height // the proposer found nothing that it injects in a block up to this one
}

func (c submitCommand) write(w *codec.Writer) {
	w.Uint(kindSubmit)
	w.Len(len(c))
	for _, call := range c {
		w.Uint(call.series)
		w.Uint(call.number)
		writeTxs(w, call.txs)
		w.Uint(uint64(call.checked))
	}
}

func (c mineCommand) write(w *codec.Writer) {
	w.Uint(kindMine)
	w.Uint(uint64(c.height))
	w.Uint(c.fork)
	w.Uint(c.timeMs)
	w.Uint(c.batchBytes)
}

func (c reorgCommand) write(w *codec.Writer) {
	w.Uint(kindReorg)
	w.Fixed(c.id[:])
	w.Uint(c.timeMs)
	w.Uint(uint64(c.order.Depth))
	w.Uint(uint64(c.order.Growth))
	w.Uint(uint64(c.order.Orphans))
	w.Uint(c.order.Seed)
	w.Len(len(c.order.Forget))
	for _, id := range c.order.Forget {
		w.Fixed(id[:])
	}
	writeTxs(w, c.order.Inject)
	w.Uint(uint64(c.checked))
}

func writeTxs(w *codec.Writer, txs []*protocol.Tx) {
	w.Len(len(txs))
	for _, tx := range txs {
		w.Bytes(tx.Encoded)
	}
}

type command interface{ write(*codec.Writer) }

func decodeCommand(encoded []byte, identity protocol.Hash, run parallel.Runner) (c command, err error) {
	err = codec.Decode(encoded, func(r *codec.Reader) {
		switch kind := r.Uint(); kind {
		case kindSubmit:
			c = readSubmit(r, identity, run)
		case kindMine:
			c = mineCommand{height: r.Height(), fork: r.Uint(), timeMs: r.Uint(), batchBytes: r.Uint()}
		case kindReorg:
			reorg := reorgCommand{id: r.Hash(), timeMs: r.Uint(), order: chain.Reorg{
				Depth: r.Height(), Growth: r.Height(), Orphans: chain.Orphans(r.Uint()), Seed: r.Uint(),
			}}
			for range r.Each {
				reorg.order.Forget = append(reorg.order.Forget, r.Hash())
			}
			reorg.order.Inject = decodeTxs(r, readTxs(r, nil), identity, run)
			reorg.checked = r.Height()
			c = reorg
		default:
			r.Fail(fmt.Errorf("this version knows no command of kind %d", kind))
		}
	})
	return c, err
}

// readSubmit decodes the transactions of all its parts together. One part is too
// small to share among the workers, and the next block waits until this is done.
func readSubmit(r *codec.Reader, identity protocol.Hash, run parallel.Runner) (parts submitCommand) {
	var encoded [][]byte
	bounds := []int{0}
	for range r.Each {
		part := submission{attempt: attempt{r.Uint(), r.Uint()}}
		encoded = readTxs(r, encoded)
		part.checked = r.Height()
		parts = append(parts, part)
		bounds = append(bounds, len(encoded))
	}
	txs := decodeTxs(r, encoded, identity, run)
	for i := range parts {
		parts[i].txs = txs[bounds[i]:bounds[i+1]]
	}
	return parts
}

// readTxs appends transactions, each in memory of its own. Otherwise one that
// stays in the mempool or in a block would keep its whole command alive.
func readTxs(r *codec.Reader, encoded [][]byte) [][]byte {
	for range r.Each {
		encoded = append(encoded, r.Bytes())
	}
	return encoded
}

// decodeTxs fails r if any is malformed.
func decodeTxs(r *codec.Reader, encoded [][]byte, identity protocol.Hash, run parallel.Runner) []*protocol.Tx {
	txs := make([]*protocol.Tx, len(encoded))
	faults := make([]error, len(encoded))
	run.Chunks(len(encoded), protocol.VerifyGroupSize, func(from, to int) {
		for i := from; i < to; i++ {
			txs[i], faults[i] = protocol.DecodeTx(identity, encoded[i])
		}
	})
	r.Fail(cmp.Or(faults...))
	return txs
}
