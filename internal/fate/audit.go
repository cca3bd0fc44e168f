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

// ErrNotKept is why an audit fails if every base node has pruned some of its blocks.
var ErrNotKept = protocol.OutcomeUnknown.With("no base node keeps the receipts of those blocks")

// notKept restates an error that is or wraps [protocol.Pruned]. It is [ErrNotKept] only if every node has answered.
func notKept(err error) error {
	if protocol.CodeOf(err) == protocol.Pruned {
		return ErrNotKept
	}
	return fmt.Errorf("%w: %w", protocol.OutcomeUnknown.With("no base node shows those blocks now"), err)
}

// ErrReorged is why an audit fails if its blocks were not all of one fork.
var ErrReorged = protocol.OutcomeUnknown.With("a reorg came while the blocks were read")

// Audit is a search that needs no follower: it reads every run of some blocks from base nodes. It is for a denial on which
// money will be paid again. Its cost grows with the whole chain's traffic, so ask the followers first (journal/decisions/360).
type Audit struct {
	Payer  protocol.Key
	Payee  protocol.Key // on the rollup, anybody's payments to this key are visited too
	OnBase bool         // read the transfers and deposits, and not the payments and burns
	Since  protocol.Height
	Most   protocol.Position  // how many runs are worth reading; 0 for any number
	Visit  func(Payment) bool // is given each of the payer's, oldest first, and returns whether to go on
}

// Audit returns the last block whose payments have all been visited.
func (a Asker) Audit(ctx context.Context, audit Audit) (through protocol.Height, err error) {
	if audit.OnBase {
		return a.auditBlocks(ctx, &audit)
	}
	from, below, through, err := a.positions(ctx, &audit)
	if err != nil {
		return 0, protocol.OutcomeUnknown.With("no base node says what ran from block %d on: %v", audit.Since, err)
	}
	if audit.Most > 0 && below > from+audit.Most {
		return 0, protocol.OutcomeUnknown.With("%d requests have run since block %d, which is too many to read", below-from, audit.Since)
	}
	for ; from < below; from += receiptsPerCall {
		var page []protocol.Position
		for position := from; position < min(below, from+receiptsPerCall); position++ {
			page = append(page, position)
		}
		asking, cancel := briefly(ctx)
		receipts, err := a.Base.Receipts(asking, page...)
		cancel()
		if errors.Is(err, protocol.Pruned) {
			return 0, notKept(err)
		} else if err != nil {
			return 0, protocol.OutcomeUnknown.With("no base node shows what ran from position %d on: %v", from, err)
		}
		for i, receipt := range receipts {
			if receipt.ID == (protocol.Hash{}) {
				return 0, protocol.OutcomeUnknown.With("no base node shows what ran at position %d", page[i])
			}
			if receipt.Failure != "" || receipt.Request.From != audit.Payer && receipt.Request.To != audit.Payee || !receipt.Request.Kind.OnRollup() {
				continue
			}
			payment := Payment{Position: page[i]}
			payment.adopt(&receipt)
			if payment.Order != nil && !audit.Visit(payment) {
				return payment.Height - 1, nil
			}
		}
	}
	return through, nil
}

// auditBlocks reads up to the tip. A block holds only the transfers and deposits that took effect.
func (a Asker) auditBlocks(ctx context.Context, audit *Audit) (through protocol.Height, err error) {
	return a.readBlocks(ctx, audit.Since, func(block *protocol.Block, tip *protocol.Header) bool {
		for _, tx := range block.Txs {
			r := tx.Request
			if r == nil || r.From != audit.Payer || r.Kind != protocol.KindTransfer && r.Kind != protocol.KindDeposit {
				continue
			}
			payment := Payment{ID: tx.ID, Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Order: new(r.Nonce.Order()), Height: block.Height, Proved: true}
			payment.Final = block.Height <= tip.Settled.Clock || r.Kind == protocol.KindTransfer && block.Height <= tip.Settled.Height
			if !audit.Visit(payment) {
				return false
			}
		}
		return true
	})
}

// readBlocks visits the blocks of one fork up to the tip, and returns the last after which a visit went on.
func (a Asker) readBlocks(ctx context.Context, since protocol.Height, visit func(block *protocol.Block, tip *protocol.Header) bool) (through protocol.Height, err error) {
	tip, err := a.tip(ctx)
	if err != nil {
		return 0, protocol.OutcomeUnknown.With("no base node gives the tip: %v", err)
	}
	first := max(since, 1)
	var parent protocol.Hash
	var ahead []*protocol.Block
	for height := first; height <= tip.Height; height++ {
		if len(ahead) == 0 {
			ahead, err = a.blocks(ctx, height, min(blocksAtOnce, tip.Height+1-height))
		}
		switch {
		case errors.Is(err, protocol.Pruned):
			return 0, notKept(err)
		case err != nil:
			return 0, protocol.OutcomeUnknown.With("no base node shows block %d: %v", height, err)
		case height > first && ahead[0].Parent != parent:
			return 0, ErrReorged
		}
		block := ahead[0]
		ahead = ahead[1:]
		parent = block.Hash()
		if !visit(block, &tip) {
			return height - 1, nil
		}
	}
	if first <= tip.Height && parent != tip.Hash() {
		return 0, ErrReorged
	}
	return tip.Height, nil
}

func (a Asker) blocks(ctx context.Context, from, count protocol.Height) ([]*protocol.Block, error) {
	blocks := make([]*protocol.Block, count)
	calls, ctx := errgroup.WithContext(ctx)
	for i := range count {
		calls.Go(func() (err error) {
			blocks[i], err = a.Base.Block(ctx, from+i)
			return err // as it is: the caller says whose it is
		})
	}
	return blocks, calls.Wait()
}

// positions returns the runs that an audit must read, and the last block that they cover.
func (a Asker) positions(ctx context.Context, audit *Audit) (from, below protocol.Position, through protocol.Height, err error) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	executed, err := a.Base.RollupAccount(ctx, audit.Payer)
	if err != nil {
		return 0, 0, 0, fmt.Errorf("asking how far it has executed: %w", err)
	} else if executed.Position == nil {
		return 0, 0, 0, errors.New("it is of an older release")
	}
	tip, err := a.tip(ctx)
	if err != nil {
		return 0, 0, 0, err
	}
	before, err := a.Base.Header(ctx, min(audit.Since.Minus(1)+protocol.FinalityDepth, tip.Height))
	return before.Settled.Position, *executed.Position, executed.Height, err // as it is: the caller says whose it is
}
