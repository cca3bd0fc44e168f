// Package level names what a Raft group has agreed to write and to send.
//
// A group's level is part of its replicated state, and only rises. A node supports all
// levels, and behaves as its group's says, so programs can be replaced one at a time.
// All code that only [Released] needs is in files named level1*.go, to be deleted with it.
package level

// Level is a set of formats, and the behaviour that goes with them.
type Level uint32

const (
	// Released is protocol 3's. A node at this level writes and sends only what the
	// program of that time reads, so it can be replaced by that program again.
	Released Level = 1
	// Orders has orders and appointments. There is no way back from it. The base group goes no higher.
	Orders Level = 2
	// Newest changes only the sequencer, in how long it keeps nonce gaps and withholds tries.
	Newest Level = 3
)
