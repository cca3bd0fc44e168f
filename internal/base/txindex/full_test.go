package txindex

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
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

// E9. Each of the calls that a start and a lookup make is refused in turn.
func TestAnErrorThatPassesKeepsTheIndex(t *testing.T) {
	kinds := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpLock, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}
	request := Request{ID: protocol.Hash{1}, Inclusion: chain.Inclusion{Height: 1}}
	for _, refusal := range []error{syscall.EMFILE, syscall.EIO} {
		var left atomic.Int64
		for nth := int64(1); left.Load() <= 0; nth++ {
			memory := vfs.NewMem()
			x := open(t, memory, "index")
			check(t, x.AddBlock(&Block{Height: 1, Requests: []Request{request}}))
			check(t, x.Close())
			left.Store(nth)
			var refused atomic.Value
			x, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slices.Contains(kinds, op.Kind) && left.Add(-1) == 0 {
					refused.Store(op)
					return refusal
				}
				return nil
			})), "index", 1<<20, slog.New(slog.DiscardHandler))
			if err == nil {
				if _, found, _, err := x.FindRequest(request.ID); err == nil && !found || x.Damaged() {
					t.Errorf("%v for %+v is taken for damage", refusal, refused.Load())
				}
				_ = x.Close() // the refusal may come here
			}
			if _, found, _, err := open(t, memory, "index").FindRequest(request.ID); !found {
				t.Errorf("after %v for %+v, the request is gone: %v", refusal, refused.Load(), err)
			}
		}
	}
}

func TestADiskMayFillAtAnyStepOfAStart(t *testing.T) {
	kinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpRename}
	var left atomic.Int64
	for nth := int64(1); left.Load() <= 0; nth++ {
		memory := vfs.NewMem()
		x := open(t, memory, "index")
		for height := protocol.Height(1); height <= 3; height++ {
			check(t, errors.Join(x.AddBlock(&Block{Height: height, Requests: []Request{{ID: protocol.Hash{byte(height)}}}}), x.Sync(t.Context())))
		}
		check(t, x.Close())
		left.Store(nth)
		x, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(kinds, op.Kind) && !strings.Contains(op.Path, "MANIFEST") && left.Add(-1) <= 0 {
				return syscall.ENOSPC
			}
			return nil
		})), "index", 1<<20, slog.New(slog.DiscardHandler))
		if err == nil {
			_ = x.Close() // the disk may fill here
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("with the disk full from step %d, opening gave %v", nth, err)
		}
		if height := open(t, memory, "index").Reach().Height; height != 3 {
			t.Errorf("with the disk full from step %d, the index went back to block %d", nth, height)
		}
	}
}
