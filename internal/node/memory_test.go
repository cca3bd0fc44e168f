package node

import (
	"log/slog"
	"math"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestANodeKeepsItsHeapWithinItsCgroupsLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const hard = 1000 << 30
	for _, c := range []struct {
		name, variable string
		err            error
		want           int64
	}{
		{name: "a limit", want: 850 << 30},
		{name: "no limit", err: memlimit.ErrNoLimit, want: math.MaxInt64},
		{name: "GOMEMLIMIT", variable: "off", want: math.MaxInt64},
	} {
		debug.SetMemoryLimit(math.MaxInt64)
		t.Setenv("GOMEMLIMIT", c.variable)
		ApplyMemoryLimit(slog.New(slog.DiscardHandler), func() (uint64, error) { return hard, c.err })
		if got := debug.SetMemoryLimit(-1); got != c.want {
			t.Errorf("with %s the soft limit is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestALargeHeapIsLeftLessRoomToGrow(t *testing.T) {
	for live, want := range map[uint64]int{0: 100, 2 << 30: 100, 8 << 30: 25, 100 << 30: 15} {
		if got := gcPercentFor(live); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, not %d%%", live, got, want)
		}
	}
}
