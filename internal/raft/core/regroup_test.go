package core_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// regroup stops a member, and has its disk start a new group.
func (w *world) regroup(n *node) error {
	w.crash(n)
	store, recovered, err := wal.Open(n.disk, "group", n.id, segmentBytes)
	must(err)
	batch, err := core.Regroup(recovered, n.id, w.members, 2)
	if err == nil {
		_, err = store.Write(batch)
	}
	return err
}

func TestASurvivorRegroupsWithAllOfItsLog(t *testing.T) {
	for _, commands := range []int{1, 200} { // without a snapshot, and with some
		w := ledByFirst(3)
		var last string
		for range commands {
			last = w.propose(w.nodes[0])
			w.settle(everything)
		}
		w.crash(w.nodes[0])
		w.crash(w.nodes[1])
		w.members = []wire.Member{{ID: 3}, {ID: 4}, {ID: 5}}
		survivor := w.nodes[2]
		must(w.regroup(survivor))
		w.nodes = append(w.nodes, &node{id: 4, disk: &disktest.Disk{}}, &node{id: 5, disk: &disktest.Disk{}})
		for _, n := range w.nodes[2:] {
			w.start(n)
		}
		w.run(100, everything)
		for size := 2; size <= 3; size++ {
			survivor.ProposeMembers(survivor.Membership(), w.members[:size], func(any, error) {})
			w.collect(survivor)
			w.run(100, everything)
		}
		w.crash(survivor)
		w.run(200, everything)
		if leader := w.leader(); leader == nil || leader.Status().Applied <= w.applied[last] {
			t.Fatalf("the new machines should go on by themselves:%s", w.statuses())
		}
	}
}

// Member 3 was cut off while its peers were replaced, so their retirement looks to it like the loss of the group.
func TestARegroupedMemberDoesNotGoOnBesideADiskOfTheOldGroup(t *testing.T) {
	w := ledByFirst(3)
	w.members = append(w.members, wire.Member{ID: 4})
	w.nodes = append(w.nodes, &node{id: 4, disk: &disktest.Disk{}})
	w.start(w.nodes[3])
	w.run(50, everything)
	w.nodes[0].ProposeMembers(w.nodes[0].Membership(), w.members, func(any, error) {})
	w.collect(w.nodes[0])
	w.run(100, among(1, 2, 4))
	w.crash(w.nodes[0])
	w.crash(w.nodes[1])
	w.members = w.members[2:]
	stale := w.nodes[2]
	must(w.regroup(stale))
	w.start(stale)
	w.run(400, everything)
	if w.leader() != nil || !strings.Contains(stale.Status().Recovering, "formed apart") {
		t.Fatalf("it should wait:%s", w.statuses())
	}
}

func TestOnlyAWholeDiskOfAGroupThatIsMostlyRetiredRegroups(t *testing.T) {
	for name, prepare := range map[string]func() (*world, []wire.Member){
		"most members are listed": func() (*world, []wire.Member) { return ledByFirst(3), []wire.Member{{ID: 1}, {ID: 2}} },
		"it is retired itself":    func() (*world, []wire.Member) { return ledByFirst(3), []wire.Member{{ID: 1}} },
		"its disk is empty": func() (*world, []wire.Member) {
			w := ledByFirst(3)
			w.wipe(w.nodes[1])
			return w, []wire.Member{{ID: 2}}
		},
		"its disk is half refilled": func() (*world, []wire.Member) {
			w, _ := halfRefilled(t)
			return w, []wire.Member{{ID: 2}}
		},
		"its disk is half refilled, and has been vouched for": func() (*world, []wire.Member) {
			w, _ := halfRefilled(t)
			for _, n := range w.nodes {
				w.crash(n)
			}
			w.start(w.nodes[1])
			must(w.nodes[1].Vouch())
			w.run(100, everything)
			return w, []wire.Member{{ID: 2}}
		},
	} {
		w, listed := prepare()
		w.members = listed
		if err := w.regroup(w.nodes[1]); !errors.Is(err, core.ErrNoRegroup) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// refillInSteps sends an empty member one entry at a time, and restarts it after each.
func (w *world) refillInSteps(t *testing.T, n *node) {
	t.Helper()
	for range 10 {
		before := n.Status().Committed
		w.run(100, func(p packet) bool {
			if p.To == n.id {
				p.Entries = slices.DeleteFunc(slices.Clone(p.Entries), func(e wire.Entry) bool { return e.Index > before+1 })
			}
			return p.To != n.id || onlyPolls(p) || n.Status().Committed == before
		})
		w.crash(n)
		w.start(n)
	}
	w.run(200, everything)
	if leader := w.leader(); leader == nil || n.Status().Recovering != "" || n.Status().Applied != leader.Status().Applied {
		t.Fatalf("member %d should have caught up:%s", n.id, w.statuses())
	}
}

func TestAMemberThatRestartsWhileItIsFilledStaysInTheNewGroup(t *testing.T) {
	for _, commands := range []int{1, 14, 16, 18, 200} { // without a snapshot, with one just due, and with some
		w := ledByFirst(3)
		for range commands {
			w.propose(w.nodes[0])
			w.settle(everything)
		}
		w.crash(w.nodes[0])
		w.crash(w.nodes[1])
		w.members = []wire.Member{{ID: 3}, {ID: 4}, {ID: 5}}
		survivor := w.nodes[2]
		must(w.regroup(survivor))
		w.nodes = append(w.nodes, &node{id: 4, disk: &disktest.Disk{}}, &node{id: 5, disk: &disktest.Disk{}})
		for _, n := range w.nodes[2:] {
			w.start(n)
		}
		w.run(100, everything)
		for size := 2; size <= 3; size++ {
			survivor.ProposeMembers(survivor.Membership(), w.members[:size], func(any, error) {})
			w.collect(survivor)
			w.refillInSteps(t, w.nodes[size+1])
		}
		for _, n := range []*node{w.nodes[4], survivor} {
			w.wipe(n)
			w.refillInSteps(t, n)
		}
	}
}

// A base node finishes a snapshot only once the group has agreed on its blocks, which takes commits.
func TestNobodyIsAddedBeforeTheNewGroupHasASnapshot(t *testing.T) {
	w := ledByFirst(3)
	w.crash(w.nodes[0])
	w.crash(w.nodes[1])
	w.members = []wire.Member{{ID: 3}}
	survivor := w.nodes[2]
	must(w.regroup(survivor))
	w.start(survivor)
	for range 200 { // with no work in the background
		survivor.Tick()
		w.collect(survivor)
		w.finishWrite(survivor)
		w.runTask(survivor)
	}
	var refusal error
	survivor.ProposeMembers(survivor.Membership(), []wire.Member{{ID: 3}, {ID: 4}}, func(_ any, err error) { refusal = err })
	w.collect(survivor)
	if !survivor.Status().Leading || refusal == nil {
		t.Fatalf("it should lead, and refuse for now:%s", w.statuses())
	}
}

func TestAHalfRefilledDiskRegroupsOnceItsMarkIsDeleted(t *testing.T) {
	w, _ := halfRefilled(t)
	w.members = []wire.Member{{ID: 2}}
	must(w.nodes[1].disk.Remove("raft-refilling"))
	must(w.nodes[1].disk.Sync())
	if err := w.regroup(w.nodes[1]); err != nil {
		t.Fatal(err)
	}
}
