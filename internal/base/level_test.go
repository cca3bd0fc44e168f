package base

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (n *network) raiseLevel() {
	n.eventually("the level is raised", func() bool {
		m := n.inside(n.leader())
		return m != nil && m.raiseLevel(n.ctx) == nil
	})
}

// expectLevel checks a node's level once it is up to date, and that its directory is marked to match.
func (n *network) expectLevel(i int, want level.Level) {
	n.Helper()
	must(n.only(i).State(n.ctx))(n)
	identity := string(must(os.ReadFile(filepath.Join(n.configs[i].Dir, "identity")))(n))
	format := map[level.Level]string{level.Released: "format 3", level.Orders: "format 4"}[want]
	if got := level.Level(n.describe(i).GetLevel()); got != want || !strings.HasSuffix(identity, format) {
		n.Fatalf("node %d is at level %d and is a %s; want level %d", i, got, identity, want)
	}
}

// backUp copies a node's directory, and returns what stops the node and puts the copy back.
func (n *network) backUp(i int) (putBack func()) {
	backup := n.TempDir()
	n.stop(i)
	n.check(os.CopyFS(backup, os.DirFS(n.configs[i].Dir)))
	n.start(i)
	return func() {
		n.wipe(i)
		n.check(os.CopyFS(n.configs[i].Dir, os.DirFS(backup)))
	}
}

func TestANewChainBeginsAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	startChain(t, ownedGenesis(t), 1, 0).expectLevel(0, level.Orders)
}

// The program of level 1 believes every batch in the log, and this one does not. They agree only while no forgery gets there.
func TestAForgedBatchNeverReachesTheLog(t *testing.T) {
	n := startStill(t, 1, 0)
	n.reach(1)
	forged := n.batchBy(stranger)
	n.expectRefusal("submitted", n.base, forged, protocol.BadSignature)
	_, err := n.base.Reorg(n.ctx, client.Reorg{Depth: 1, Inject: [][]byte{forged}})
	expectCode(t, "injected", err, protocol.BadSignature)
	sound := n.batchBy(operator)
	n.mine(sound)
	if n.logHolds(0, forged) || !n.logHolds(0, sound) {
		t.Error("the log holds the forged batch, or lacks the sound one")
	}
}

func TestASnapshotBringsTheLevelToAnOldDiskAndToAnEmptyOne(t *testing.T) {
	n := startStill(t, 3, smallLog)
	n.outgrowLog()
	putBack := n.backUp(0)
	n.expectLevel(0, level.Released)
	n.raiseLevel()
	n.raiseLevel()
	n.mine(n.appointment(operator, 1, successor))
	n.outgrowLog()

	for i, damage := range []func(){putBack, func() { n.wipe(1) }, func() { n.stop(2) }} {
		damage()
		n.start(i)
		n.expectLevel(i, level.Orders)
		n.check(n.only(i).Post(n.ctx, n.batchBy(successor))[0].Err)
		n.expectHistory(i, n.reach(n.tip().Height+1))
	}
	n.stop(0)
	_, err := disk.Lock(n.configs[0].Dir, role, disk.Formats{Oldest: 3, Newest: 3}, n.genesis.Chain)
	expectCode(t, "opening it as the program of level 1 does", err, protocol.WrongGenesis)
}

// The level is a part of the log, and is lost or kept with it.
func TestAGroupThatGoesOnFromOneDiskHasThatDisksLevel(t *testing.T) {
	regroup := func(n *network) {
		alone := n.configs[0].Members[:1]
		n.configs[0].Members = alone
		n.check(Regroup(n.configs[0].Dir, n.genesis.Chain, n.configs[0].ID, alone))
		n.start(0)
	}
	vouch := func(n *network) {
		for i := range n.apis {
			n.start(i)
		}
		for i := range n.apis[1:] { // a vouch counts only with the peers that have asked
			n.eventually("the others ask for a vouch", func() bool { return strings.Contains(n.describe(1+i).GetNotReady(), "vouch for it") })
		}
		n.eventually("the vouch is taken", func() bool { return n.inside(0) != nil && n.inside(0).group.Vouch() == nil })
	}
	t.Parallel()
	for name, c := range map[string]struct {
		goOn func(*network)
		disk level.Level
	}{
		"regroup": {regroup, level.Orders}, "regroup from a backup": {regroup, level.Released},
		"vouch": {vouch, level.Orders}, "vouch for a backup": {vouch, level.Released},
	} {
		t.Run(name, func(t *testing.T) {
			n := startStill(t, 3, 0)
			n.reach(1)
			putBack := n.backUp(0)
			n.raiseLevel()
			n.expectLevel(0, level.Orders)
			n.stop(0)
			n.wipe(1)
			n.wipe(2)
			if c.disk == level.Released {
				putBack()
			}
			c.goOn(n)
			n.expectLevel(0, c.disk)
			n.raiseLevel()
			n.mine(n.appointment(operator, 1, successor))
			n.expectLevel(0, level.Orders)
		})
	}
}
