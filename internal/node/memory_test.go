package node

import (
	"log/slog"
	"math"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func has(bytes uint64) func() (uint64, error) { return func() (uint64, error) { return bytes, nil } }

func unlimited() (uint64, error) { return 0, memlimit.ErrNoLimit }

func TestANodeKeepsItsHeapWithinItsCgroupsLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for _, c := range []struct {
		name, variable  string
		cgroup, machine func() (uint64, error)
		want            int64
	}{
		{"a limit", "", has(1000 << 30), has(2000 << 30), 850 << 30},
		{"a limit above the machine's memory", "", has(2000 << 30), has(1000 << 30), 850 << 30},
		{"no limit", "", unlimited, has(1000 << 30), 850 << 30},
		{"nothing known", "", unlimited, unlimited, math.MaxInt64},
		{"GOMEMLIMIT", "off", has(1000 << 30), has(1000 << 30), math.MaxInt64},
	} {
		debug.SetMemoryLimit(math.MaxInt64)
		t.Setenv("GOMEMLIMIT", c.variable)
		ApplyMemoryLimit(slog.New(slog.DiscardHandler), FindMemory(c.cgroup, c.machine))
		if got := debug.SetMemoryLimit(-1); got != c.want {
			t.Errorf("with %s the soft limit is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestCallersGetLessOnASmallerMachine(t *testing.T) {
	for gib, want := range map[uint64]int{128: 1000, 32: 500, 4: 250, 0: 1000} {
		env := Env{CallerShare: CallerShare(gib << 30)}
		if got := env.ForCallers(1000); got != want {
			t.Errorf("with %d GiB a limit of 1000 comes to %d, not %d", gib, got, want)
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
