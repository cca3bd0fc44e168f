package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// newestFile returns the last of a node's files that match a pattern, or "".
func (w *world) newestFile(name, pattern string) string {
	w.Helper()
	paths, err := filepath.Glob(filepath.Join(w.disk(name), pattern))
	w.must(err)
	if len(paths) == 0 {
		return ""
	}
	return slices.Max(paths)
}

// damage changes a file in place. The written part leaves out the zeros that a log is laid out with.
func (w *world) damage(path string, change func(written []byte)) {
	w.Helper()
	content, err := os.ReadFile(path)
	w.must(err)
	change(bytes.TrimRight(content, "\x00"))
	w.must(os.WriteFile(path, content, 0o600))
}

func flipInTheMiddle(written []byte) { written[len(written)/2] ^= 1 }

// wantToBeNeeded kills another member, so that the group goes on only if this one has really healed.
func (w *world) wantToBeNeeded(name string) {
	w.Helper()
	w.untilReady(name)
	role, number := splitName(name)
	w.do("kill", fmt.Sprint(role, ":", (number+1)%3))
}

func TestATornTailIsRepaired(t *testing.T) {
	forEachGroup(t, func(w *world, load *traffic, role string) {
		victim := w.do("kill", role+":leader")[0]
		w.damage(w.newestFile(victim, "raft-log-*"), func(written []byte) {
			// A sector that never arrived. If it is the file's first, the segment was never put in place.
			if len(written) > 64 {
				clear(written[len(written)-8:])
			}
		})
		load.carriesOn()
		w.do("start", victim)
		w.wantToBeNeeded(victim)
	})
}

func TestCorruptionStopsANodeAndItHealsFromItsPeers(t *testing.T) {
	t.Parallel()
	for file, change := range map[string]func([]byte){
		"raft-snapshot": flipInTheMiddle,
		"raft-log":      func(written []byte) { written[8] ^= 1 },
	} {
		t.Run(file, func(t *testing.T) {
			forEachGroup(t, func(w *world, load *traffic, role string) {
				victim, _, _ := w.group(role)
				w.until("a snapshot", func() bool { return w.newestFile(victim, "raft-snapshot-*") != "" })
				w.do("kill", victim)
				w.damage(w.newestFile(victim, file+"-*"), change)
				w.startByHand(victim).wantExit(1, "corrupt data on disk", w.disk(victim), "start the node with an empty one")
				load.carriesOn()
				w.do("wipe", victim)
				w.do("start", victim)
				w.wantToBeNeeded(victim)
			})
		})
	}
}

// The files that the node is going to make are linked to a device: one that is
// always full, or one that takes every write and fails every sync.
func TestAFailingDiskStopsANodeAndItComesBack(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("this system has no device that is always full")
	}
	for device, phrase := range map[string]string{"full": "the disk is full: free some space", "null": "fdatasync"} {
		t.Run(device, func(t *testing.T) {
			forEachGroup(t, func(w *world, load *traffic, role string) {
				victim := role + ":0"
				w.do("kill", victim)
				node := w.startByHand(victim, fmt.Sprint("--snapshot-after-bytes=", frequentSnapshots))
				w.untilReady(victim)
				w.members("lead", victim)
				for number := range 1000 {
					_ = os.Symlink("/dev/"+device, filepath.Join(w.disk(victim), fmt.Sprintf("raft-partial-%020d", number))) // one may be in use
				}
				node.wantExit(1, phrase, w.disk(victim))
				load.carriesOn()
				w.do("start", victim) // which clears away unfinished files, and so the links
				w.wantToBeNeeded(victim)
			})
		})
	}
}

// wantWholeArchive waits until a base node can serve every block by itself.
func (w *world) wantWholeArchive(name string) {
	w.Helper()
	only := client.NewBase([]string{w.api(name)})
	defer only.Close()
	for height := range w.tip().Height {
		_, err := only.Block(w.ctx, height)
		w.must(err)
	}
}

// Nobody asks for the block. Left like that, all three copies could rot in turn.
func TestScrubRepairsACorruptBlockBeforeAnyoneReadsIt(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	payment := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1))
	w.final(payment)
	const victim = "base:1"
	bodies := filepath.Join(w.disk(victim), "archive", "000000000000.bodies")
	var content []byte
	holdsPayment := func() bool {
		content, _ = os.ReadFile(bodies)
		return bytes.Contains(content, payment.Signature[:])
	}
	w.until("the payment to be archived", holdsPayment)
	file, err := os.OpenFile(bodies, os.O_WRONLY, 0)
	w.must(err)
	defer file.Close()
	_, err = file.WriteAt([]byte(strings.Repeat("rot", 4)), int64(bytes.Index(content, payment.Signature[:])))
	w.must(err)
	w.until("a sound copy to be fetched", holdsPayment)
	w.do("pause", deploy.Base+":0")
	w.wantWholeArchive(victim)
}
