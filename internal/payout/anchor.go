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

// isAnchorLost reports whether the base chain has lost final blocks since the last run.
func (p *Payout) isAnchorLost(ctx context.Context) (bool, error) {
	if p.Anchor == (anchor{}) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	header, err := p.Base.Header(ctx, p.Anchor.Height)
	switch {
	case header.Hash() == p.Anchor.Hash, errors.Is(err, protocol.Pruned): // the record outlives the history
		return false, nil
	case err != nil && !errors.Is(err, protocol.NotFound):
		return false, fmt.Errorf("asking for block %d: %w", p.Anchor.Height, err)
	}
	return true, nil
}

// moveAnchor leaves the old one if no base node answers.
func (p *Payout) moveAnchor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), anchorTime)
	defer cancel()
	_, tip, err := p.Base.Chain(ctx)
	if err != nil {
		return
	}
	if fixed, err := p.Base.Header(ctx, tip.Height.Minus(protocol.MaxReorgDepth)); err == nil {
		p.Anchor = anchor{Height: fixed.Height, Hash: fixed.Hash()}
	}
}
