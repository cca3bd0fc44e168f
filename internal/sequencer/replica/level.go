package replica

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/level"
)

// noLevels tells the administrator's commands, which ask every group for its level, that this one has nothing to raise.
type noLevels struct{}

func (noLevels) Level() level.Level               { return level.Newest }
func (noLevels) RaiseLevel(context.Context) error { return nil }
