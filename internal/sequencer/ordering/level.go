package ordering

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/protocol"
)

// RaiseLevel returns the log entry that takes the machine to a level, unless it is higher. It is planned from no View,
// so it can come between any two entries, and any number of times. A program that lacks the level halts at it.
func RaiseLevel(to level.Level) []byte {
	if to == level.Orders {
		return []byte{FormatVersion, kindRaiseLevel}
	}
	return []byte{FormatVersion, kindRaiseLevel, byte(to)}
}

func (m *Machine) raiseLevel(body []byte) error {
	to := level.Orders
	if len(body) > 0 {
		to = level.Level(body[0])
		if len(body) > 1 || to != level.Newest {
			return m.halt(fmt.Errorf("it names the level %x", body))
		}
	}
	from := m.level
	m.level = max(from, to)
	if from == level.Released {
		m.moveToStorage()
	}
	return nil
}

// Level says how the machine behaves, and what its snapshots hold. At [level.Released] both are
// exactly the released program's, since replicas of both programs apply the same log.
func (m *Machine) Level() level.Level { return m.level }

// firstLevel has orders on a chain with an owner, whose genesis a program of level 1 cannot read.
// It can never be higher, since logs that begin at the genesis must replay as they ran.
func firstLevel(genesis *protocol.Genesis) level.Level {
	if genesis.Mandate().Epoch > 0 {
		return level.Orders
	}
	return level.Released
}
