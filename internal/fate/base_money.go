package fate

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/protocol"
)

// blocksAtOnce hides the distance to a base node, and bounds the memory that full blocks take.
const blocksAtOnce = 8

// ErrNotKept is why a search of blocks fails if every base node has pruned some of its blocks.
var ErrNotKept = protocol.OutcomeUnknown.With("no base node keeps the receipts of those blocks")

// notKept restates an error that is or wraps [protocol.Pruned]. It is [ErrNotKept] only if every node has answered.
func notKept(err error) error {
	if protocol.CodeOf(err) == protocol.Pruned {
		return ErrNotKept
	}
	return fmt.Errorf("%w: %w", protocol.OutcomeUnknown.With("no base node shows those blocks now"), err)
}

// ErrReorged is why a search of blocks fails if its blocks were not all of one fork.
var ErrReorged = protocol.OutcomeUnknown.With("a reorg came while the blocks were read")

// VisitBaseMoney visits a key's transfers and deposits up to the tip, oldest first, for as long as visit returns true.
// A block holds only those that took effect. Its cost grows with the whole chain's traffic (journal/decisions/360).
func (f FinalBlocks) VisitBaseMoney(ctx context.Context, payer protocol.Key, since protocol.Height, visit func(Payment) bool) error {
	return f.readBlocks(ctx, since, func(block *protocol.Block, tip *protocol.Header) bool {
		for _, tx := range block.Txs {
			r := tx.Request
			if r == nil || r.From != payer || r.Kind != protocol.KindTransfer && r.Kind != protocol.KindDeposit {
				continue
			}
			payment := Payment{ID: tx.ID, Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Order: new(r.Nonce.Order()), Height: block.Height}
			payment.Final = block.Height <= tip.Settled.Clock || r.Kind == protocol.KindTransfer && block.Height <= tip.Settled.Height
			if !visit(payment) {
				return false
			}
		}
		return true
	})
}

// readBlocks visits the blocks of one fork up to the tip.
func (f FinalBlocks) readBlocks(ctx context.Context, since protocol.Height, visit func(block *protocol.Block, tip *protocol.Header) bool) error {
	asking, cancel := briefly(ctx)
	defer cancel()
	_, tip, err := f.Base.Chain(asking)
	if err != nil {
		return protocol.OutcomeUnknown.With("no base node gives the tip: %v", err)
	}
	first := max(since, 1)
	var parent protocol.Hash
	var ahead []*protocol.Block
	for height := first; height <= tip.Height; height++ {
		if len(ahead) == 0 {
			ahead, err = f.blocks(ctx, height, min(blocksAtOnce, tip.Height+1-height))
		}
		switch {
		case errors.Is(err, protocol.Pruned):
			return notKept(err)
		case err != nil:
			return protocol.OutcomeUnknown.With("no base node shows block %d: %v", height, err)
		case height > first && ahead[0].Parent != parent:
			return ErrReorged
		}
		block := ahead[0]
		ahead = ahead[1:]
		parent = block.Hash()
		if !visit(block, &tip) {
			return nil
		}
	}
	if first <= tip.Height && parent != tip.Hash() {
		return ErrReorged
	}
	return nil
}

func (f FinalBlocks) blocks(ctx context.Context, from, count protocol.Height) ([]*protocol.Block, error) {
	blocks := make([]*protocol.Block, count)
	calls, ctx := errgroup.WithContext(ctx)
	for i := range count {
		calls.Go(func() (err error) {
			blocks[i], err = f.Base.Block(ctx, from+i)
			return err // as it is: the caller says whose it is
		})
	}
	return blocks, calls.Wait()
}
