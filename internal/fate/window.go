package fate

import (
	"context"

	"github.com/kestrel-transit/kestrel/protocol"
)

// window is an account's nonces on the rollup, after a block that no reorg can reach.
type window struct {
	nonces protocol.Nonces
	height protocol.Height
	err    error
}

func (a Asker) window(ctx context.Context, key protocol.Key) (w window) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	w.nonces, w.height, w.err = a.Base.NoncesAndHeight(ctx, key)
	return w
}

// evidence says what the window shows of a nonce. That it is used rules out later blocks, and says nothing
// of earlier ones: an order is closed by its payment, but also by its age, a full window or its account's opening.
func (w window) evidence(nonce protocol.Nonce, hasExpired bool) Evidence {
	switch {
	case w.err != nil:
		return silence("the base chain", w.err)
	case !w.nonces.Unused(nonce):
		return Evidence{OfBase: true, None: &Blocks{w.height + 1, protocol.Never}}
	case hasExpired:
		return Evidence{OfBase: true, None: &Blocks{0, protocol.Never}}
	}
	return Evidence{OfBase: true, None: &Blocks{0, w.height}}
}

// IsUsed reports whether a window shows that an order was closed by a run of its own, and not forgotten.
// An account forgets its lowest orders first, so that holds for any above an open one.
func IsUsed(window protocol.Orders, order protocol.Order) bool {
	return len(window.Gaps) > 0 && window.Gaps[0].From < order.Try(0) && window.Check(order.Try(0)) == protocol.NonceUsed
}
