package machine

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/level"
)

// Level returns the group's level, as far as this node has applied the log.
func (m *Machine) Level() level.Level { return level.Level(m.level.Load()) }

// setLevel marks the directory first. All that only level 2 writes comes from later
// commands, so no crash leaves any of it in a directory that an older program would open.
func (m *Machine) setLevel(to level.Level) error {
	if to == level.Orders && m.markNewest != nil {
		if err := m.markNewest(); err != nil {
			return fmt.Errorf("going to level %d: %w", to, err)
		}
	}
	if before := level.Level(m.level.Swap(uint32(to))); before != to {
		m.log.Info("the group's level has changed", "from", before, "to", to)
	}
	return nil
}
