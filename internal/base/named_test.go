package base

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/protocol"
)

// startNaming starts a chain, whose snapshots name their blocks.
func startNaming(t *testing.T, size int) *network {
	t.Parallel()
	return startChain(t, ownedGenesis(t), size, smallLog)
}

// awaitSnapshots returns once some nodes' snapshots have the present tip, and makes no block.
func (n *network) awaitSnapshots(nodes ...int) {
	for _, i := range nodes {
		must(n.only(i).Header(n.ctx, n.tip().Height))(n)
		applied := n.inside(i).group.Status().Applied
		n.eventually("a snapshot", func() bool {
			_, _ = n.inside(i).group.Commit(n.ctx, make(machine.SubmitCommand, smallLog/8).Encode()) // it only fills the log
			files := n.files(i, "raft-snapshot-*")
			return len(files) > 0 && filepath.Base(files[0]) >= fmt.Sprintf("raft-snapshot-%020d", applied)
		})
	}
}

// copiesIn counts some bytes in a stopped node's files.
func (n *network) copiesIn(i int, pattern string, wanted []byte) (copies int) {
	for _, path := range n.files(i, pattern) {
		copies += bytes.Count(must(os.ReadFile(path))(n), wanted)
	}
	return copies
}

func TestASnapshotCopiesNoBlock(t *testing.T) {
	n := startStill(t, 1, smallLog)
	batch := n.batchBy(operator)
	height := n.mine(batch)[0].Height
	expectCopies := func(when string, inSnapshots, inArchive int) {
		t.Helper()
		n.awaitSnapshots(0)
		n.stop(0)
		snapshots := min(1, n.copiesIn(0, "raft-snapshot-*", batch))
		if archived := n.copiesIn(0, "archive/*", batch); snapshots != inSnapshots || archived != inArchive {
			t.Errorf("%s, a batch is in %d snapshots, and %d times in the archive", when, snapshots, archived)
		}
		n.start(0)
	}
	expectCopies("at first", 0, 1)
	expectCopies("after a restart", 0, 1)
	n.reach(height + protocol.MaxReorgDepth)
	expectCopies("once it is fixed", 0, 1)
	n.expectHistory(0, n.tip())
}

// P2. The snapshot names blocks that a later reorg drops, and their rivals are in the archive when it is read.
func TestAReorgOfNamedBlocksCreatesNoMoney(t *testing.T) {
	n := startNaming(t, 1)
	n.reach(2)
	n.mine(n.transfer(1000), n.request(protocol.KindDeposit, alice, bob, 500))
	n.awaitSnapshots(0)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 2, Orphans: client.OrphansDrop, Inject: [][]byte{n.transfer(7)}}))(t)
	n.fixedNow()
	before := n.tip()
	n.stop(0)
	n.start(0)
	if after := n.tip(); after != before || after.Locked != 2*funds {
		t.Fatalf("the tip was %+v and is %+v", before, after)
	}
	n.expectBalance(n.base, bob, funds+7)
	n.expectHistory(0, before)
}

func TestNamedBlocksReachAnEmptiedNodeAndComeBackToAnArchiveThatLostThem(t *testing.T) {
	n := startNaming(t, 3)
	paid := n.outgrowLog()
	n.mine(n.transfer(5))
	n.awaitSnapshots(0, 1, 2)
	n.wipe(0)
	n.start(0)
	n.expectHistory(0, n.tip())

	n.stop(1)
	n.check(os.RemoveAll(filepath.Join(n.configs[1].Dir, store.ArchiveDir)))
	n.check(os.RemoveAll(filepath.Join(n.configs[1].Dir, store.PinsDir)))
	n.start(1)
	n.expectHistory(1, n.tip())
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 3}))(t)
	top := n.fixedNow()
	for i := range n.apis {
		n.expectBalance(n.only(i), bob, funds+paid+5)
		n.expectHistory(i, top)
	}
}

// N701. The second loss is of another file with the same name.
func TestASoleNodeGoesOnWithoutItsArchive(t *testing.T) {
	n := startNaming(t, 1)
	for range 2 {
		n.mine(n.transfer(5))
		n.awaitSnapshots(0)
		before := n.tip()
		n.stop(0)
		n.check(os.RemoveAll(filepath.Join(n.configs[0].Dir, store.ArchiveDir)))
		n.start(0)
		n.expectHistory(0, before)
	}
	n.mine(n.exit(bob))
	n.expectHistory(0, n.fixedNow())
}

func TestAShelvedBlockThatHasRottedComesFromAPeer(t *testing.T) {
	const crowd = 1100
	n := startNaming(t, 2)
	var txs [][]byte
	for range crowd {
		txs = append(txs, n.transfer(1))
	}
	height := n.mine(txs...)[0].Height
	n.eventually("its shelving", func() bool { return len(n.files(0, "archive/shelved")) > 0 })
	n.eventually("its stub", func() bool {
		n.reach(n.tip().Height + 1)
		return len(n.inside(0).View().Shelf) > 0
	})
	n.expectHistory(0, n.tip())
	n.check(os.Truncate(n.files(0, "archive/*.bodies")[0], 100))
	n.reach(height + protocol.MaxReorgDepth)
	n.expectHistory(0, n.tip())
	n.expectBalance(n.only(0), bob, funds+crowd)
}
