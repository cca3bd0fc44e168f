package follower

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheFinalMarkStaysUntilItHasBeenCompared(t *testing.T) {
	dir := t.TempDir()
	restart := func() *finalMark {
		mark := must(openFinalMark(disk.Dir(dir), slog.New(slog.DiscardHandler)))
		t.Cleanup(func() { check(mark.close()) })
		return mark
	}
	told := blockID{100, protocol.Hash{1}}
	rival := blockID{100, protocol.Hash{2}}
	later := blockID{200, protocol.Hash{3}}
	check(restart().advance(told))

	check(restart().advance(later)) // as from a checkpoint of the base chain's, which skips it
	if err := restart().advance(rival); !errors.Is(err, ErrDiverged) {
		t.Fatalf("another block of its height gets %v", err)
	}

	mark := restart()
	check(mark.advance(told))
	check(mark.advance(later))
	check(mark.advance(told))
	if block, _ := restart().doubted(); block != later {
		t.Fatalf("the mark is at %v", block)
	}

	path := filepath.Join(dir, finalMarkFile)
	damaged := must(os.ReadFile(path))
	damaged[10]++
	check(os.WriteFile(path, damaged, 0o600))
	if err := restart().advance(later); err != nil {
		t.Fatalf("a damaged mark passes for lost blocks: %v", err)
	}
}
