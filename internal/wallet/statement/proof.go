package statement

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// proved is a balance that the base chain vouches for.
type proved struct {
	height  uint64
	balance uint64
}

// prove has a follower prove the account's newest final balance. It returns nil only if there is no base
// node to ask, or that shows the period to have ended earlier: nothing that a follower says spares it the proof.
func (s *Statement) prove(ctx context.Context, follower *client.Follower) (*proved, error) {
	if s.Base == nil {
		return nil, nil
	}
	params, tip, err := s.Base.Chain(ctx)
	if err != nil {
		return nil, wallet.Unanswered("the base chain", err)
	}
	account, err := follower.Account(ctx, s.Key, s.Base)
	for err == nil && protocol.Height(account.Height) < tip.Height { // a proof can be true and old
		if light.Pause(ctx, params.BlockTime) != nil {
			return nil, protocol.Unavailable.With("a follower is at block %d, and the base chain at %d", account.Height, tip.Height)
		}
		account, err = follower.Account(ctx, s.Key, s.Base)
	}
	if err != nil {
		return nil, wallet.Unanswered("a follower", err)
	}
	final := protocol.Height(account.Height).Minus(protocol.FinalityDepth)
	if hasEnded, err := s.hasEndedBy(ctx, final); hasEnded || err != nil {
		return nil, err
	}
	return &proved{height: uint64(final), balance: account.GetFinal().GetBalance()}, nil
}

// hasEndedBy reports whether a base node dates a block at the period's end, or later.
func (s *Statement) hasEndedBy(ctx context.Context, height protocol.Height) (bool, error) {
	header, err := s.Base.Header(ctx, height)
	return err == nil && !s.To.IsZero() && !time.UnixMilli(int64(header.TimeMs)).Before(s.To), wallet.Unanswered("the base chain", err)
}
