package legacy

import "github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"

type (
	// Tap is a request whose signature a gateway has checked.
	Tap = tapwire.Tap
	// Purpose is what the sender of a tap wants to know.
	Purpose = tapwire.Purpose
)

// These are as in package tapwire.
const (
	Collect = tapwire.Collect
	Admit   = tapwire.Admit
	TapSize = tapwire.TapSize

	noAttempt = tapwire.NoAttempt
)

// DecodeTaps is tapwire.DecodeTaps.
func DecodeTaps(taps []Tap, encoded []byte) ([]Tap, error) {
	return tapwire.DecodeTaps(taps, encoded) // as it is: it only passes the call on
}
