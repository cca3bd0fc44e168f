package node

import (
	"context"
	"runtime/debug"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/level"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// Release returns the program's version: its tag, or else its commit's date and hash.
var Release = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "(unknown)"
})

// Generation counts the releases, and is what a node gives as its max_level. The fourth is the first that knows protocol 5.
const Generation = 4

// Group is a Raft group that has levels, as one of its members has it. Only the sequencer of protocol 4 does.
type Group interface {
	// Level answers at once, with the level as far as the member has applied the log.
	Level() level.Level
	// RaiseLevel returns once the group is at the highest level that its role has.
	RaiseLevel(context.Context) error
}

// HandleLevel shows the level of the node's group, and lets the administrator raise it.
func (s *Server) HandleLevel(group Group) {
	s.group = group
	s.env.Gauge("kestrel_group_level", "The level of the node's group; `kestrel upgrade finalize` raises it.",
		func() float64 { return float64(group.Level()) })
	s.HandleAdmin(kestrelv1.NewLevelServiceHandler(levelService{group}, Options(1<<10)))
}

type levelService struct{ group Group }

func (s levelService) RaiseLevel(ctx context.Context, _ *kestrelv1.RaiseLevelRequest) (*kestrelv1.RaiseLevelResponse, error) {
	return &kestrelv1.RaiseLevelResponse{}, s.group.RaiseLevel(ctx)
}
