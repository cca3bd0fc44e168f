// Package level names the formats and rules that the sequencer of protocol 4 has had.
//
// Its group's level is part of its replicated state, and only rises. It says under which
// rules each part of a log was written, and so must be replayed. No other role has a level.
package level

// Level is a set of formats, and the behaviour that goes with them.
type Level uint32

const (
	// Released is protocol 3's.
	Released Level = 1
	// Orders has orders and appointments.
	Orders Level = 2
	// Newest differs in how long it keeps nonce gaps and withholds tries.
	Newest Level = 3
)
