package base

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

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

// The first release believed every batch in the log, and this one does not. Its logs replay alike only because no forgery gets there.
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

func TestASnapshotBringsAnAppointmentToAnOldDiskAndToAnEmptyOne(t *testing.T) {
	n := startStill(t, 3, smallLog)
	n.outgrowLog()
	putBack := n.backUp(0)
	n.mine(n.appointment(operator, 1, successor))
	n.outgrowLog()

	for i, damage := range []func(){putBack, func() { n.wipe(1) }, func() { n.stop(2) }} {
		damage()
		n.start(i)
		n.check(n.only(i).Post(n.ctx, n.batchBy(successor))[0].Err)
		n.expectHistory(i, n.reach(n.tip().Height+1))
	}
	n.stop(0)
	_, err := disk.Lock(n.configs[0].Dir, role, disk.Formats{Oldest: 3, Newest: 3}, n.genesis.Chain)
	expectCode(t, "opening it as the first release does", err, protocol.WrongGenesis)
}

func TestAGroupThatGoesOnFromOneDiskTakesAnAppointment(t *testing.T) {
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
		goOn   func(*network)
		backup bool
	}{
		"regroup": {regroup, false}, "regroup from a backup": {regroup, true},
		"vouch": {vouch, false}, "vouch for a backup": {vouch, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startStill(t, 3, 0)
			n.reach(1)
			putBack := n.backUp(0)
			n.stop(0)
			n.wipe(1)
			n.wipe(2)
			if c.backup {
				putBack()
			}
			c.goOn(n)
			n.mine(n.appointment(operator, 1, successor))
		})
	}
}
