package office

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrFinalityLost ends an office whose books may call paid, repaid or refunded what the chain has undone.
var ErrFinalityLost = errors.New("the base chain has lost final blocks")

// finalMark is the newest block that these books have seen final.
type finalMark struct {
	Height protocol.Height
	Hash   protocol.Hash
}

// checkFinality moves the mark on, if the chain still has that block.
func (o *Office) checkFinality(ctx context.Context) error {
	var mark finalMark
	if err := o.store.getState("final", &mark); err != nil {
		return err
	}
	state, err := o.readState(ctx)
	if err != nil {
		return err
	}
	lost := fmt.Errorf("%w, block %d among them", ErrFinalityLost, mark.Height)
	if state.Tip.Height < mark.Height {
		return lost
	}
	// In this order, a loss between the two reads is seen too.
	next, err := o.markAt(ctx, max(mark.Height, state.Tip.Height.Minus(protocol.FinalityDepth)))
	if err != nil {
		return err
	}
	if mark.Height > 0 {
		if now, err := o.markAt(ctx, mark.Height); err != nil {
			return err
		} else if now != mark {
			return lost
		}
	}
	c := o.store.begin()
	c.setState("final", next)
	return c.commit()
}

func (o *Office) markAt(ctx context.Context, height protocol.Height) (finalMark, error) {
	header, err := o.readHeader(ctx, height)
	return finalMark{height, header.Hash()}, err
}
