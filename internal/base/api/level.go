package api

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Level returns the group's level, as far as this node has applied the log.
func (s *Service) Level() level.Level { return s.machine.Level() }

// RaiseLevel takes the group to level 2, and returns once this node has applied that.
// The caller has made sure that every member's program supports it.
func (s *Service) RaiseLevel(ctx context.Context) error {
	result, err := s.group.Commit(ctx, machine.RaiseCommand{}.Encode())
	if err != nil {
		return membership.Err(err)
	}
	if result == nil {
		return protocol.OutcomeUnknown.With("the node is stopping")
	}
	return nil
}
