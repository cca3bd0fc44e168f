package wal_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestAPowerCutLeavesALogWholeOrSetAside(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for steps := 0; ; steps++ {
		files := &disktest.Disk{}
		reopen := func() (*wal.Store, wire.Recovered) {
			store, recovered, err := wal.Open(files, "group", 1, 4<<10)
			if err != nil {
				t.Fatalf("with a power cut after %d steps: %v", steps, err)
			}
			return store, recovered
		}
		store, _ := reopen()
		if _, err := store.Write(new(wire.BootstrapBatch(1, []wire.Member{{ID: 1}}))); err != nil {
			t.Fatal(err)
		}
		reopen() // each start adds a segment
		store, _ = reopen()
		left := steps
		files.Fault = func() error {
			left--
			if left < 0 {
				return io.ErrShortWrite
			}
			return nil
		}
		setAside := store.SetAside() == nil
		wal.Open(files, "group", 1, 4<<10)
		files = files.AfterPowerCut(random)
		_, recovered := reopen()
		if setAside && !recovered.Empty() {
			t.Fatalf("with a power cut after %d steps the log came back", steps)
		}
		if left >= 0 {
			names, _ := files.List()
			if !setAside || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "discarded-") }) {
				t.Fatalf("the old files are not among %q", names)
			}
			return
		}
	}
}
