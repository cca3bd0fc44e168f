package machine

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/protocol"
)

// firstLevel returns the level at which a chain's log begins.
func firstLevel(genesis *protocol.Genesis) level.Level {
	if genesis.Mandate().Epoch == 0 {
		return level.Released
	}
	return level.Orders
}

// encodeLevel leaves level 1 out of a snapshot, since its program refuses a field that it does not know.
func encodeLevel(l level.Level) uint32 {
	if l == level.Released {
		return 0
	}
	return uint32(l)
}

func decodeLevel(number uint32) (level.Level, error) {
	switch number {
	case 0:
		return level.Released, nil
	case uint32(level.Orders):
		return level.Orders, nil
	}
	return 0, fmt.Errorf("this release does not know level %d", number)
}

// ErrLevel1 is the answer to an appointment at level 1.
var ErrLevel1 = protocol.WrongKind.With("the base nodes take no appointment before `kestrel upgrade finalize`")

// CheckLevel refuses an appointment at level 1, where some member may not be able to decode it.
func (m *Machine) CheckLevel(tx *protocol.Tx) error {
	if tx.Kind == protocol.KindAppointment && m.Level() == level.Released {
		return ErrLevel1
	}
	return nil
}
