package legacy

import (
	"errors"

	"github.com/kestrel-transit/kestrel/protocol"
)

var errNeedsLevel2 = errors.New("the command needs level 2")

// NeedsLevel2 reports whether a command has a field at which the released program would halt.
func NeedsLevel2(command Command) bool {
	switch c := command.(type) {
	case *Step:
		return c.OrdersFrom != 0
	case *Rewind:
		return c.Key != protocol.Key{} || c.InOrder || c.OnlyToSign
	case *Adopt:
		return c.Key != protocol.Key{} || c.Unreadable
	}
	return false
}

// skipsHold is the released program's belief that only a queue entry can change what a batch does when it is run again.
func (m *Machine) skipsHold(first *batch, queued protocol.QueueIndex) bool {
	return m.level == level1 && queued <= first.start.processed
}

// nonceToCheck is the released program's stand-in for a nonce that is too high.
func (m *Machine) nonceToCheck(nonce protocol.Nonce) protocol.Nonce {
	if m.level == level1 {
		return min(nonce, protocol.MaxNonce)
	}
	return nonce
}
