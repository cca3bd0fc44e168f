package txindex

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fillsUp returns a disk in memory that, while full is set, fails one kind of operation on some files.
func fillsUp(full *atomic.Bool, kind errorfs.OpKind, named string) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == kind && strings.Contains(op.Path, named) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestNoRoomForTheManifestEndsTheProcessWithoutAPanic(t *testing.T) {
	const inChild = "KESTREL_TEST_FULL_MANIFEST"
	if os.Getenv(inChild) != "" {
		var full atomic.Bool
		x, err := Open(fillsUp(&full, errorfs.OpFileWrite, "MANIFEST"), "index", 1<<20, slog.Default())
		check(t, err)
		full.Store(true)
		check(t, x.AddBlock(&Block{Height: 1}))
		check(t, x.Flush())
		select {} // the flush ends the process
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "the disk is full: free some space") {
		t.Errorf("it ended with %v:\n%s", err, output)
	}
}

func TestAStartOnAFullDiskKeepsTheIndex(t *testing.T) {
	var full atomic.Bool
	disk := fillsUp(&full, errorfs.OpCreate, ".log")
	x := open(t, disk, "index")
	check(t, x.AddBlock(&Block{Height: 1}))
	check(t, x.Close())

	full.Store(true)
	_, err := Open(disk, "index", 1<<20, slog.New(slog.DiscardHandler))
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("opening gave %v", err)
	}
	full.Store(false)
	height := open(t, disk, "index").Reach().Height
	if height != 1 {
		t.Errorf("the index reaches block %d, and had block 1", height)
	}
}
