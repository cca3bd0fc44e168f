package ordering

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

const maxDropped = 1 << 20

// drop is why a confirmed request failed when a rebase ran it again (P7). With
// no failure, it has since succeeded after all.
type drop struct {
	failure protocol.Code
	instead uint64 // it is provisional until the batch of this number is final
	// admittedBy is as in applied. It outlasts the drop, for the gate has opened.
	admittedBy uint64
}
