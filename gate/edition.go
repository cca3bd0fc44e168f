package gate

import "github.com/kestrel-transit/kestrel/client"

// Edition is the office's name for the standing at some time. Zero is none.
//
// It also says how many gates were enrolled, so that restored books know how many may hold a debt (journal/decisions/401).
// The rest is random, since books from a backup would count the same numbers again.
type Edition uint64

// An edition is its author in 16 bits, the gates in 14, and 34 random ones.
const (
	byOffice, byGate = 0xe4d0, 0xe4d1
	randomBits       = 34
	authorShift      = randomBits + 14
)

// NewEdition names a standing of an office that has so many gates.
func NewEdition(gates int) Edition { return drawEdition(byOffice, gates) }

func drawEdition(author Edition, gates int) Edition {
	return author<<authorShift | Edition(min(gates, MaxCountedGates))<<randomBits | Edition(client.NewAttempt())%(1<<randomBits)
}

// MaxCountedGates stands for that many gates or more.
const MaxCountedGates = 1<<14 - 1

// Gates returns how many were enrolled, or 0 if the edition does not say.
func (e Edition) Gates() int {
	if author := e >> authorShift; author != byOffice && author != byGate {
		return 0
	}
	return int(e >> randomBits & MaxCountedGates)
}
