package gate

import (
	"math"

	"github.com/kestrel-transit/kestrel/client"
)

// Edition is the office's name for the standing at some time. Zero is none.
//
// It also says how many gates were enrolled, so that restored books know how many may hold a debt (journal/decisions/401).
// The rest is random, since books from a backup would count the same numbers again.
type Edition uint64

// An edition is author: u8 ‖ gates: u16 ‖ 40 random bits.
const (
	byOffice, byGate = 0xe4, 0xe5
	randomBits       = 40
	authorShift      = randomBits + 16
)

// NewEdition names a standing of an office that has so many gates.
func NewEdition(gates int) Edition { return drawEdition(byOffice, gates) }

func drawEdition(author Edition, gates int) Edition {
	return author<<authorShift | Edition(min(gates, MaxCountedGates))<<randomBits | Edition(client.NewAttempt())%(1<<randomBits)
}

// MaxCountedGates stands for that many gates or more.
const MaxCountedGates = math.MaxUint16

// Gates returns how many were enrolled, or 0 if the edition does not say.
func (e Edition) Gates() int {
	if author := e >> authorShift; author != byOffice && author != byGate {
		return 0
	}
	return int(uint16(e >> randomBits))
}
