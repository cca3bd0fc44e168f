package legacy

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxDropped is how many writes the book of drops holds, beyond all that the largest rebase could have dropped.
const maxDropped = 1 << 20

// drop is why a confirmed request failed when a rebase ran it again (P7). With
// no failure, it has since succeeded after all, or was in doubt and was not run again.
type drop struct {
	failure protocol.Code
	instead uint64 // it is provisional until the batch of this number is final
	// admittedBy is as in applied. It outlasts the drop, for the gate has opened.
	admittedBy uint64
	// sender and nonce let a checkpoint show whether it can have taken effect since. A drop for NonceUsed may lack them.
	sender protocol.AccountIndex
	nonce  protocol.Nonce
}
