package follower

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/scenario"
)

// No time passes here, as hardly any does for the blocks of a replay, and the log stays within its first segment.
func TestAReplayHoldsLittleMoreOnDiskThanItKeeps(t *testing.T) {
	const statBlockSize = 512
	tr := traffic{riders: 100, blocks: 400, deposits: 80, operator: true}
	genesis := scenario.Genesis(scenario.Crowd(tr.riders))
	dir := t.TempDir()
	s := must(openStore(dir, genesis, false, parallel.Serial, quiet))
	defer s.close()
	for block := range withRoots(genesis, tr.contents(genesis), parallel.Serial) {
		s.core.takeAsChecked(block)
		check(s.core.Extend(block))
		s.history.SetFloor(must(s.history.Prune(s.core.finalHeader.Height.Minus(3), math.MaxUint64)))
		check(s.saveIfDue(s.saved, false))
		check(s.wait())
		held := must(os.Stat(filepath.Join(dir, "blocks", "00000000"))).Sys().(*syscall.Stat_t).Blocks * statBlockSize
		if _, kept := s.history.LogBytes(); held > kept+2*leastPruned {
			t.Fatalf("after block %d the log takes %d bytes, to keep %d", block.Height, held, kept)
		}
	}
	if pruned, _ := s.history.LogBytes(); pruned < 3*leastPruned {
		t.Errorf("only %d bytes were pruned", pruned)
	}
}
