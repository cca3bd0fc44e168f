package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// newWaryWorld returns a group like the sequencer's, which has committed something.
func newWaryWorld(seed uint64, size int) *world {
	w := newWorld(seed, size)
	w.bootstrapWhenAllEmpty = true
	w.reportsLoss = true
	for _, n := range w.nodes {
		w.crash(n)
		w.start(n)
	}
	w.run(200, everything)
	w.propose(w.leader())
	w.run(10, everything)
	return w
}

func (w *world) restartAsCopy(n *node) {
	w.crash(n)
	w.copied = true
	w.start(n)
	w.copied = false
}

func (w *world) wantGoingOn(t *testing.T, wentBack bool) {
	t.Helper()
	w.run(300, everything)
	for _, n := range w.nodes {
		if status := n.Status(); status.Leader == 0 || status.Recovering != "" || status.WentBack != wentBack {
			t.Fatalf("member %d should have a leader, and WentBack should be %v:%s", n.id, wentBack, w.statuses())
		}
	}
}

func TestMostlyEmptyDisksWaitForTheAdministrator(t *testing.T) {
	for _, wiped := range []int{2, 3} {
		w := newWaryWorld(0, 3)
		for _, n := range w.nodes[:wiped] {
			w.wipe(n)
		}
		w.run(300, everything)
		for _, n := range w.nodes[:wiped] {
			if !n.Status().Polling {
				t.Fatalf("member %d has gone on unasked:%s", n.id, w.statuses())
			}
			n.Restored()
		}
		w.wantGoingOn(t, wiped < 3) // a new group has nothing to go back from
	}
}

func TestAGroupOfOneHasNoPeerToWaitFor(t *testing.T) {
	for _, permit := range []func(*node){(*node).Restored, func(n *node) { n.AllowNewGroup(true) }} {
		w := newWaryWorld(0, 1)
		only := w.nodes[0]
		w.restartAsCopy(only)
		w.wantGoingOn(t, true)
		w.wipe(only)
		permit(only)
		w.wantGoingOn(t, false)
	}
}

func TestAFirstMemberThatCannotTellIfTheGroupIsNewTakesTheWordOfMost(t *testing.T) {
	w := newWaryWorld(0, 3)
	for _, n := range w.nodes {
		w.wipe(n)
	}
	w.run(100, everything)
	w.nodes[1].AllowNewGroup(true)
	w.run(300, everything)
	if !w.nodes[0].Status().Polling {
		t.Fatalf("one member's word formed a group:%s", w.statuses())
	}
	w.nodes[2].AllowNewGroup(true)
	w.wantGoingOn(t, false)
}

func TestAVouchForTheSurvivorSaysThatNothingIsLost(t *testing.T) {
	w := newWaryWorld(0, 3)
	w.wipe(w.nodes[0])
	w.wipe(w.nodes[1])
	w.run(100, everything)
	must(w.nodes[2].Vouch())
	w.wantGoingOn(t, false)
}

// N1523. Its own poll has found most disks lost by the time that anyone can vouch for it.
func TestAVouchForASurvivorThatHasRestartedSaysTheSameUnlessItIsACopy(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		w := newWaryWorld(0, 3)
		survivor := w.nodes[2]
		w.wipe(w.nodes[0])
		w.wipe(w.nodes[1])
		w.crash(survivor)
		w.copied = isCopy
		w.start(survivor)
		w.run(100, everything)
		must(survivor.Vouch())
		w.run(300, everything)
		if w.leader() != survivor || survivor.Status().WentBack != isCopy {
			t.Errorf("the survivor should lead, and WentBack should be %v:%s", isCopy, w.statuses())
		}
	}
}

// N1681.
func TestAVouchTakesBackNoLossThatHasBeenDeclared(t *testing.T) {
	w := newWaryWorld(0, 3)
	w.wipe(w.nodes[0])
	w.wipe(w.nodes[1])
	w.run(100, everything)
	for range 2 { // the command repeats itself, after they have joined too
		for _, n := range w.nodes {
			n.Restored()
		}
		w.wantGoingOn(t, true)
	}
	must(w.nodes[2].Vouch())
	w.wantGoingOn(t, true)
}

func TestDisksThatAreLostOneAtATimeNeedNobody(t *testing.T) {
	w := newWaryWorld(0, 3)
	for _, lose := range []func(*node){w.wipe, w.restartAsCopy} {
		for _, n := range w.nodes {
			lose(n)
			w.wantGoingOn(t, false)
		}
	}
}

// The members that are left keep running, and so make no poll of their own.
func TestNobodyIsElectedAmongCopiesWithoutKnowingIt(t *testing.T) {
	for seed := range uint64(60) {
		size := 3 + 2*int(seed%2)
		w := newWaryWorld(seed, size)
		term := w.leader().Status().Term
		for _, n := range w.nodes[:size/2+1+w.random.IntN(size/2+1)] {
			w.restartAsCopy(n)
		}
		w.run(200, func(packet) bool {
			if leader := w.leader(); leader != nil && leader.Status().Term > term && !leader.Status().WentBack {
				t.Fatalf("seed %d: member %d leads, and knows of no loss", seed, leader.id)
			}
			return w.random.IntN(4) > 0
		})
		w.wantGoingOn(t, true)
		for _, n := range w.nodes {
			n.LossRecorded()
		}
		w.wantGoingOn(t, false)
	}
}

// N1230. The leader sees its peers fall silent and come back as copies, whether or not they went on without it.
func TestALeaderThatKeptItsDiskMayStillLackWhatWasCommitted(t *testing.T) {
	w := newWaryWorld(0, 3)
	survivor := w.leader()
	backups := map[*node]*disktest.Disk{}
	for _, n := range w.nodes {
		backups[n] = n.disk.AfterPowerCut(w.random)
	}
	without := func(p packet) bool { return p.From != survivor.id && p.To != survivor.id }
	w.run(100, without)
	w.propose(w.leader())
	w.run(10, without)
	if w.leader().Status().Committed <= survivor.Status().Committed {
		t.Fatalf("the others have committed nothing:%s", w.statuses())
	}
	w.copied = true
	for _, n := range w.nodes {
		if n != survivor {
			w.restore(n, backups[n])
		}
	}
	w.run(300, func(p packet) bool { return p.Kind != wire.KindRaft })
	if !survivor.Status().WentBack {
		t.Fatalf("the survivor knows of no loss:%s", w.statuses())
	}
}
