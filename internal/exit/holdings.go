package exit

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An exit's nonce is chosen at random, at least nonceLeap above any known to be
// used. Wallets count up by one, so no payment that the operator is holding back
// can have taken it, and the distance also tells an exit's burn from an ordinary
// one that the operator might queue as a decoy.
const (
	nonceLeap  protocol.Nonce = 1 << 40
	farEnough                 = nonceLeap / 2
	nonceLimit                = protocol.MaxNonce - 2*nonceLeap
)

// exitNonce picks the nonce of a burn that will follow those already queued.
func exitNonce(next protocol.Nonce, queued []protocol.Entry) protocol.Nonce {
	for i := range queued {
		next = max(next, queued[i].Request.Nonce)
	}
	if next > nonceLimit {
		// Only a jump can have got a wallet this high, and the jump left a gap.
		return nonceLeap + rand.N(nonceLimit-2*nonceLeap)
	}
	return next + nonceLeap + rand.N(nonceLeap)
}

// holdings is one rider's money: in a snapshot, and on its way since.
type holdings struct {
	snapshot  *light.Snapshot
	key       protocol.Key
	balance   protocol.Amount
	nextNonce protocol.Nonce

	entries []protocol.Entry // in the queue after the snapshot's clock, and paying the rider
	paid    bool             // a batch after the snapshot pays the rider

	read      protocol.Header // the tip up to which entries is complete
	processed map[protocol.Height]protocol.Height
}

func newHoldings(snapshot *light.Snapshot, key protocol.Key) *holdings {
	h := &holdings{snapshot: snapshot, key: key, processed: map[protocol.Height]protocol.Height{}}
	if index, open := snapshot.State.Find(&key); open {
		leaf := snapshot.State.Leaf(index)
		h.balance, h.nextNonce = leaf.Balance, leaf.NextNonce
	}
	return h
}

// readQueue brings entries up to tip. After a reorg it reads again as far back as
// one can reach, which also mends a reading that the reorg cut across.
func (h *holdings) readQueue(ctx context.Context, base light.Base, tip *protocol.Header) error {
	done := h.read.Height
	if tip.Fork != h.read.Fork {
		done = done.Minus(protocol.MaxReorgDepth)
		h.entries = slices.DeleteFunc(h.entries, func(e protocol.Entry) bool { return e.Height > done })
		clear(h.processed)
	} else if tip.Queue == h.read.Queue {
		done = tip.Height
	}
	for done = max(done, h.snapshot.State.Clock()); done < tip.Height; {
		entries, through, err := base.Queue(ctx, done+1, tip.Height, 0)
		if err != nil {
			return err
		}
		for i := range entries {
			if entries[i].Request.To == h.key {
				h.entries = append(h.entries, entries[i])
			}
		}
		done = through
	}
	h.read = *tip
	return nil
}

// readBatches looks for a payment to the rider in the batches posted since the
// snapshot. It neither checks nor executes them, so it can err only towards one
// burn too many. These are the only blocks that an exit downloads.
func (h *holdings) readBatches(ctx context.Context, base light.Base, tip *protocol.Header) error {
	index, open := h.snapshot.State.Find(&h.key)
	if !open || tip.Inbox.Batch == h.snapshot.Batch {
		return nil
	}
	for height := h.snapshot.Height + 1; height <= tip.Height && !h.paid; height++ {
		block, err := base.Block(ctx, height)
		if err != nil {
			return err
		}
		h.paid = slices.ContainsFunc(block.Txs, func(tx *protocol.Tx) bool { return tx.Batch != nil && pays(tx.Batch.Ops, index) })
	}
	return nil
}

func pays(ops protocol.Ops, payee protocol.AccountIndex) bool {
	for _, op := range ops.All() {
		if op.Kind == protocol.KindPay && op.To == payee && op.From != payee {
			return true
		}
	}
	return false
}

// assess returns the rider's exit burns in the queue, oldest first, and whether
// there is money that none of them will take.
func (h *holdings) assess() (burns []protocol.Entry, uncovered bool) {
	uncovered = h.balance > 0 || h.paid
	for _, entry := range h.entries {
		switch request := &entry.Request; {
		case h.isExit(request):
			burns, uncovered = append(burns, entry), false
		case request.Kind == protocol.KindDeposit:
			uncovered = true
		case request.Kind == protocol.KindPay && request.From != h.key && len(burns) == 0:
			// Behind a burn it is left for the next snapshot to judge: it may be
			// unfunded, and it would cost a stranger nothing to use up the rounds.
			uncovered = true
		}
	}
	return burns, uncovered
}

func (h *holdings) isExit(r *protocol.Request) bool {
	far := r.Nonce >= h.nextNonce+farEnough || h.nextNonce > nonceLimit && r.Nonce >= nonceLeap
	return r.Kind == protocol.KindBurn && r.From == h.key && r.Amount == protocol.Everything && r.Check() == "" && far
}

// certain returns the balance and the deposits on their way.
func (h *holdings) certain() protocol.Amount {
	sum := h.balance
	for i := range h.entries {
		if request := &h.entries[i].Request; request.Kind == protocol.KindDeposit {
			sum += request.Amount
		}
	}
	return sum
}

// processedAt is light.ProcessedAt, remembered until the next reorg.
func (h *holdings) processedAt(ctx context.Context, base light.Base, tip *protocol.Header, entry protocol.Height) (_ protocol.Height, err error) {
	if h.processed[entry] == 0 {
		h.processed[entry], err = light.ProcessedAt(ctx, base, tip, entry)
	}
	return h.processed[entry], err
}
