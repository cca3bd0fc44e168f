package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One file of the leader's archive hangs, as it would on a failing volume of its own, while its Raft
// log does not. A lease stands for that: it blocks every open for 45 s. The leader's machine stops,
// its heartbeats go on, and two sound nodes make no block.
func TestALeaderWhoseArchiveHangsGivesUpTheLead(t *testing.T) {
	w := newWorld(t, devnet.Config{}, deploy.Base)
	w.waitBlocks(protocol.FinalityDepth)
	leader, second, _ := w.group(deploy.Base)
	sound := client.NewBase([]string{w.api(second)})
	defer sound.Close()
	bodies, err := os.OpenFile(filepath.Join(w.disk(leader), "archive", "000000000000.bodies"), os.O_RDWR, 0)
	w.must(err)
	defer bodies.Close()
	w.until("the lease", func() bool {
		_, err := unix.FcntlInt(bodies.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})

	var height protocol.Height
	grew := time.Now()
	for began := grew; time.Since(began) < 35*time.Second; time.Sleep(100 * time.Millisecond) {
		_, tip, err := sound.Chain(w.ctx)
		w.must(err)
		if tip.Height > height {
			height = tip.Height
			grew = time.Now()
		}
		if time.Since(grew) > 20*time.Second {
			node := w.describe(leader)
			t.Fatalf("no block for 20 s, or 400 block times; %s leads: %v, and is not ready because %q", leader, node.GetReplica().GetLeading(), node.GetNotReady())
		}
	}
}
