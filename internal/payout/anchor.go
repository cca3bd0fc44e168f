package payout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// anchorTime bounds the question with which a run ends, even one that was interrupted.
const anchorTime = 2 * time.Second

// anchor is a block beyond a reorg's reach, on which all that a record says of its rows' payments rests. It may be zero.
type anchor struct {
	Height protocol.Height
	Hash   protocol.Hash
}

// checkAnchor forgets what was paid if the base chain has lost final blocks since. The rows keep their orders, so none is paid twice.
func (p *Payout) checkAnchor(ctx context.Context) error {
	if p.Anchor == (anchor{}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	header, err := p.wallet.Base.Header(ctx, p.Anchor.Height)
	switch {
	case header.Hash() == p.Anchor.Hash, errors.Is(err, protocol.Pruned): // the record outlives the history
		return nil
	case err != nil && !errors.Is(err, protocol.NotFound):
		return fmt.Errorf("asking for block %d: %w", p.Anchor.Height, err)
	}
	p.Complete = false
	for _, row := range p.rows {
		row.Final = false
		row.Confirmed = false
		row.PaidWith = nil
	}
	return nil
}

// moveAnchor leaves the old one if no base node answers.
func (p *Payout) moveAnchor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), anchorTime)
	defer cancel()
	_, tip, err := p.wallet.Base.Chain(ctx)
	if err != nil {
		return
	}
	if fixed, err := p.wallet.Base.Header(ctx, tip.Height.Minus(protocol.MaxReorgDepth)); err == nil {
		p.Anchor = anchor{Height: fixed.Height, Hash: fixed.Hash()}
	}
}
