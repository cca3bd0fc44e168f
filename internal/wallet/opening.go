package wallet

import (
	"context"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The deposit that opens a rollup account closes all its orders below 64 blocks after its own.
// A ticket or a forced request hears no verdict, so the wallet must know that height beforehand.

// gatewayLag is how far the height that a gateway gave may be behind the moment at which it then shows an account as open.
const gatewayLag protocol.Height = 8

// opening is what a node says of how an account began.
type opening struct {
	seenOpen *protocol.Height // it was open at this height
	deposit  protocol.Height  // or else the block of the deposit that will open it, if there is one
}

// askOpening returns as much as a node says promptly.
func (w *Wallet) askOpening(ctx context.Context, terms *Terms, key protocol.Key) opening {
	ctx, cancel := context.WithTimeout(client.WithHedging(ctx), shareOfTime(ctx, 4))
	defer cancel()
	if !terms.fromBase() {
		if _, _, err := w.Gate.Account(ctx, key); err != nil {
			return opening{}
		}
		return opening{seenOpen: new(terms.Height + gatewayLag)}
	}
	executed, err := w.Base.RollupAccount(ctx, key)
	if err != nil {
		return opening{}
	}
	queued, err := w.Base.Exit(ctx, key)
	if err != nil {
		return opening{}
	}
	tip := queued.Tip.Height
	if executed.Open {
		return opening{seenOpen: new(min(tip, executed.Clock+protocol.FinalityDepth))}
	}
	if !queued.Opened {
		return opening{}
	}
	for from := executed.Clock + 1; from <= queued.LastDeposit; {
		entries, through, err := w.Base.Queue(ctx, from, queued.LastDeposit, 0)
		if err != nil || through < from {
			break
		}
		for _, entry := range entries {
			if entry.Request.Kind == protocol.KindDeposit && entry.Request.To == key {
				return opening{deposit: entry.Height}
			}
		}
		from = through + 1
	}
	return opening{deposit: queued.LastDeposit} // which is no earlier than the first
}

// learn takes in what a node has just said, and returns purchase.Drawing.Opening.
func learn(r *outbox.Run, terms *Terms, height protocol.Height, said opening, isBlind bool) *protocol.Height {
	if r.OnBase {
		return new(protocol.Height)
	}
	if !isSeenOpen(r, terms) {
		r.Opening = said.seenOpen
	}
	if said.deposit != 0 {
		r.Floor = said.deposit + protocol.FinalityDepth
	}
	if r.Opening != nil || !isBlind { // and so is better off with unknown_account than with too_early
		return r.Opening
	}
	return new(max(height, r.Floor)) // a reorg can still move the deposit, so no run may rest on it
}

// isSeenOpen disregards an opening that a node's height shows to have been a lie.
func isSeenOpen(r *outbox.Run, terms *Terms) bool {
	return r.Opening != nil && (!terms.HeardAt.IsZero() || *r.Opening <= terms.Height+gatewayLag)
}
