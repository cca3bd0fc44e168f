package purchase

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// RunLife is for how many blocks a wallet counts on from one draw.
const RunLife protocol.Height = 21_600

// Drawing is what a new order depends on. It is of one key, on one layer of one chain.
type Drawing struct {
	Last     *protocol.Order // the last that the wallet drew or counted
	RunEnded bool            // the order after it is closed, or a copy of the wallet may count on from it too
	Height   protocol.Height // the chain's, TapHeight's or GuessHeight's
	// Opening is a height from which the account's opening has closed no order, or nil if none is known.
	Opening *protocol.Height
	Random  uint32
}

// Draw returns the order of a new purchase. It counts on if it can, since each draw costs the account a gap.
func Draw(d Drawing) protocol.Order {
	height := min(d.Height, protocol.MaxOrderHeight)
	running := d.Last != nil && !d.Last.IsPlain() && !d.RunEnded && height < d.Last.Height()+RunLife
	lowest := height
	if d.Opening != nil {
		lowest = min(*d.Opening, protocol.MaxOrderHeight)
	}
	height = max(height, lowest)
	if running && d.Last.Height() >= lowest && d.Last.Height() <= height+protocol.MaxReorgDepth {
		return d.Last.Next()
	}
	return protocol.NewOrder(height, d.Random)
}

// harmlessLag is how far an operator may be behind, and still take whatever is drawn at the tip.
const harmlessLag protocol.Height = 16

// IsPosting reports whether a tip shows that the operator is not behind.
func IsPosting(tip *protocol.Header) bool {
	return tip.Height <= tip.Inbox.BatchClock+protocol.FinalityDepth+harmlessLag
}

// TapHeight returns the height to draw at, given the one that a gateway says. An operator that is cut off from
// the base chain goes on confirming what it guarantees, but nothing that is much newer than what it knows.
func TapHeight(tip *protocol.Header, said protocol.Height) protocol.Height {
	known := max(said, tip.Inbox.BatchClock) // it has seen the blocks that its own batches name
	if tip.Height.Minus(known) <= harmlessLag {
		return tip.Height
	}
	return known
}

// GuessHeight returns the height to sign at, some time after the wallet last heard one. A ticket is good if
// that is from a lifetime below the truth to just above it. So the guess trails the clock by half a lifetime,
// and the chain or the clock may be out by that much in either direction.
func GuessHeight(heard protocol.Height, since, blockTime time.Duration) protocol.Height {
	if since <= 0 || blockTime <= 0 {
		return heard
	}
	return heard + protocol.Height(since/blockTime).Minus(protocol.DefaultLifetime/2)
}
