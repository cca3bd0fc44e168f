package gate

import "github.com/kestrel-transit/kestrel/client"

// Edition is the office's name for the standing at some time. Zero is none.
//
// It also says how many gates were enrolled, then and ever, so that restored books know how many may hold a debt (journal/decisions/401 and 440).
// The rest is random, since books from a backup would count the same numbers again.
type Edition uint64

// An edition is its author in 12 bits, the gates in 14, their tally in 8, and 30 random ones.
const (
	byOffice, byGate = 0xe5a, 0xe5b
	randomBits       = 30
	gatesShift       = randomBits + 8
	authorShift      = gatesShift + 14
	// A tally counts from 1 to this, and begins again. With 0 it does not say.
	maxTally = 255
)

// NewEdition names a standing of an office that has so many gates, and has had so many in all, or 0 if it does not know.
func NewEdition(gates, ever int) Edition {
	counts := Edition(min(gates, MaxCountedGates)) << gatesShift
	if ever > 0 {
		counts |= Edition((ever-1)%maxTally+1) << randomBits
	}
	return counts.redrawn(byOffice)
}

// redrawn returns another edition with the same counts.
func (e Edition) redrawn(author Edition) Edition {
	const counts = 1<<authorShift - 1<<randomBits
	return author<<authorShift | e&counts | Edition(client.NewAttempt())%(1<<randomBits)
}

// counted returns 0 for an edition that has no counts.
func (e Edition) counted() Edition {
	if author := e >> authorShift; author != byOffice && author != byGate {
		return 0
	}
	return e
}

// MaxCountedGates stands for that many gates or more.
const MaxCountedGates = 1<<14 - 1

// Gates returns how many were enrolled, or 0 if the edition does not say.
func (e Edition) Gates() int { return int(e.counted() >> gatesShift & MaxCountedGates) }

// GatesEver returns how many its office had ever enrolled, if that is within 127 of a guess, or 0 if the edition does not say.
func (e Edition) GatesEver(guess int) int {
	tally := int(e.counted() >> randomBits & maxTally)
	if tally == 0 {
		return 0
	}
	least := guess - maxTally/2
	return least + ((tally-least)%maxTally+maxTally)%maxTally
}
