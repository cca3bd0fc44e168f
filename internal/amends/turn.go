package amends

import "github.com/kestrel-transit/kestrel/protocol"

const (
	// Round is how often an office's turn comes, from a sale's expiry on.
	Round protocol.Height = 768
	// officesTurn begins each round. The final clock trails the tip by some 128 blocks, which is lost of every turn.
	officesTurn protocol.Height = 320
	// sendingTime is how much of a turn must be left for a refund to be worth signing.
	sendingTime protocol.Height = 16
	// LongestWait is how long a payee may have to wait for her turn, while the operator posts.
	LongestWait = sendingTime + officesTurn + 2*protocol.FinalityDepth + 2
)

// Turn is a stretch of blocks in which only a sale's payee may refund it, or only her office. Nothing on the chain says whether she has one.
//
// Each signs only once the final clock is in its turn, and with an expiry in that turn. So whatever the
// other has signed is by then final, and can be found, or else never runs (journal/decisions/416).
type Turn struct {
	IsOffices bool
	End       protocol.Height
}

// TurnAt returns the turn that the final clock is in. Up to the sale's expiry it is the payee's.
func TurnAt(expiry, clock protocol.Height) Turn {
	if clock <= expiry {
		return Turn{End: expiry}
	}
	began := expiry + (clock-expiry-1)/Round*Round
	if clock <= began+officesTurn {
		return Turn{IsOffices: true, End: began + officesTurn}
	}
	return Turn{End: began + Round}
}

// OfficesStart returns the first block of an office's turn. Its refund has an order of that height, so it has one in each turn.
func (t Turn) OfficesStart() protocol.Height { return t.End + 1 - officesTurn }

// IsOpen reports whether a refund that is signed at a tip has time to run.
func (t Turn) IsOpen(tip protocol.Height) bool { return tip+sendingTime <= t.End }

// Expiry returns that of a refund which is signed at a tip. No operator takes one that is over a lifetime ahead.
// It changes seldom, so that the payee's devices sign the same bytes and use up no tries.
func (t Turn) Expiry(tip protocol.Height) protocol.Height {
	return min(t.End, tip-tip%(protocol.DefaultLifetime/2)+protocol.DefaultLifetime)
}
