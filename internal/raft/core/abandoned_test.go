package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// enlist lists one more machine, and starts it empty.
func (w *world) enlist() *node {
	n := &node{id: wire.ID(len(w.nodes) + 1), disk: &disktest.Disk{}}
	w.members = with(w.members, wire.Member{ID: n.id})
	w.nodes = append(w.nodes, n)
	w.start(n)
	return n
}

// replace retires a member, and puts a new machine in its place.
func (w *world) replace(dead *node) {
	w.crash(dead)
	w.members = slices.DeleteFunc(slices.Clone(w.members), func(m wire.Member) bool { return m.ID == dead.id })
	w.toggleMember(w.leader(), wire.Member{ID: dead.id})
	w.run(50, everything)
	w.toggleMember(w.leader(), wire.Member{ID: w.enlist().id})
	w.run(100, everything)
}

func (w *world) restore(n *node, backup *disktest.Disk) {
	w.crash(n)
	n.disk = backup
	w.start(n)
}

func (w *world) wantMembers(t *testing.T, ids ...wire.ID) {
	t.Helper()
	if w.leader() == nil {
		t.Fatalf("no leader:%s", w.statuses())
	}
	for _, n := range w.up() {
		status := n.Status()
		same := slices.EqualFunc(status.Members, ids, func(m wire.Member, id wire.ID) bool { return m.ID == id })
		if !same || slices.Contains(ids, n.id) && status.Recovering != "" {
			t.Fatalf("want a group of %v, and all to say so:%s", ids, w.statuses())
		}
	}
}

func rebuildable() *world {
	w := ledByFirst(3)
	w.bootstrapWhenAllEmpty = true
	for _, n := range w.nodes {
		w.restore(n, n.disk)
	}
	w.run(100, everything)
	return w
}

func TestAMembershipDoesNotOutliveTheLogThatARepollGivesUp(t *testing.T) {
	w := rebuildable()
	backup := w.nodes[0].disk.AfterPowerCut(w.random)
	w.replace(w.nodes[1])
	w.restore(w.nodes[0], backup)
	w.wipe(w.nodes[2])
	w.run(10, onlyPolls)
	w.wipe(w.nodes[3])
	w.forgetThePast()
	w.run(300, everything)
	w.wantMembers(t, 1, 2, 3)
	w.toggleMember(w.leader(), wire.Member{ID: 2})
	w.run(100, everything)
	w.toggleMember(w.leader(), wire.Member{ID: 4})
	w.run(100, everything)
	w.wantMembers(t, 1, 3, 4)
}

func TestAMembershipDoesNotOutliveTheLogThatAVouchGivesUp(t *testing.T) {
	w := ledByFirst(3)
	backup := w.nodes[0].disk.AfterPowerCut(w.random)
	w.toggleMember(w.leader(), wire.Member{ID: 3})
	w.run(50, everything)
	w.restore(w.nodes[0], backup)
	w.run(10, onlyPolls)
	must(w.nodes[0].Vouch())
	if members := w.nodes[0].Status().Members; len(members) != 3 {
		t.Fatalf("it counts its quorum among three, and says that the members are %v", members)
	}
}

// The replacement has copied only two entries, which do not name it, when the other disks go.
func TestTheStartOfALostLogDoesNotStopARebuild(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := rebuildable()
		w.replace(w.nodes[1])
		copier := w.nodes[3]
		w.wipe(copier)
		w.run(50, func(p packet) bool {
			if p.To != copier.id || !is(p, raftpb.MsgApp) || len(p.Entries) == 0 {
				return true
			}
			p.Entries = p.Entries[:1]
			return p.Entries[0].Index != 3
		})
		if copier.Status().Committed != 2 {
			t.Fatalf("member 4 should hold two entries:%s", w.statuses())
		}
		w.wipe(w.nodes[0])
		w.wipe(w.nodes[2])
		if restarts { // its disk names a retired member, whom it says that it waits for
			w.restore(copier, copier.disk)
			for _, n := range w.up() {
				must(n.Excuse(2))
				w.collect(n)
			}
		}
		w.forgetThePast()
		w.run(300, everything)
		w.wantMembers(t, 1, 3, 4)
	}
}

func TestABackupFromBeforeARebuildGivesWay(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		w := rebuildable()
		backup := w.nodes[1].disk.AfterPowerCut(w.random)
		for _, n := range w.nodes {
			w.wipe(n)
		}
		w.forgetThePast()
		w.run(200, everything)
		w.propose(w.leader())
		w.run(10, everything)
		w.restore(w.nodes[1], backup)
		if powerCut {
			w.restore(w.nodes[0], w.nodes[0].disk)
			w.restore(w.nodes[2], w.nodes[2].disk)
		}
		w.run(200, everything)
		w.wantMembers(t, 1, 2, 3)
		if w.discards != 1 || w.nodes[1].Status().Applied != w.furthest {
			t.Fatalf("after %d discards:%s", w.discards, w.statuses())
		}
	}
}

// N162. The empty member hears of the backup's group first, and the backup is emptied afterwards.
func TestAnEmptyMemberForgetsAGroupThatNoDiskHolds(t *testing.T) {
	w := rebuildable()
	backup := w.nodes[1].disk.AfterPowerCut(w.random)
	for _, n := range w.nodes {
		w.wipe(n)
	}
	w.forgetThePast()
	w.run(200, everything)
	w.propose(w.leader())
	w.run(10, everything)
	committed := w.furthest

	w.crash(w.nodes[0])
	w.restore(w.nodes[1], backup)
	w.wipe(w.nodes[2])
	w.run(20, everything)
	w.start(w.nodes[0])
	w.run(200, everything)
	if w.leader() != nil || w.discards != 0 {
		t.Fatalf("with one disk of each group, it did not wait for a person:%s", w.statuses())
	}
	w.wipe(w.nodes[1])
	w.run(200, everything)
	w.wantMembers(t, 1, 2, 3)
	if w.discards != 0 || w.nodes[2].Status().Applied < committed {
		t.Fatalf("after %d discards:%s", w.discards, w.statuses())
	}
}

// The odd one out may hold final blocks that the others lack.
func TestAGroupThatWaitsForAVouchDiscardsNothing(t *testing.T) {
	w := ledByFirst(3)
	other := &node{id: 2, disk: &disktest.Disk{}}
	_, err := other.open().Write(new(wire.BootstrapBatch(2, w.members)))
	must(err)
	w.restore(w.nodes[1], other.disk)
	w.run(200, everything)
	if w.discards != 0 || !strings.Contains(w.nodes[1].Status().Recovering, "formed apart") {
		t.Fatalf("after %d discards:%s", w.discards, w.statuses())
	}
}

func TestAWaitForAMemberEndsWhenThatIsRemoved(t *testing.T) {
	w := ledByFirst(3)
	w.crash(w.nodes[1])
	newcomer := w.enlist()
	w.run(50, everything)
	w.toggleMember(w.leader(), wire.Member{ID: 2})
	w.run(50, everything)
	w.toggleMember(w.leader(), wire.Member{ID: newcomer.id})
	w.run(100, everything)
	w.wantMembers(t, 1, 3, 4)
}

// rebuildAfterReplacements replaces machines, and then gives each member in turn an empty disk or a backup,
// while appends arrive in pieces. It follows the runbook, and must end with a group of the listed machines.
func rebuildAfterReplacements(seed uint64) (failure any) {
	defer func() { failure = recover() }()
	w := rebuildable()
	w.random = rand.New(rand.NewPCG(seed, 1))
	backups := map[wire.ID]*disktest.Disk{}
	var retired []wire.ID
	for range 1 + w.random.IntN(3) {
		n := w.up()[w.random.IntN(3)]
		backups[n.id] = n.disk.AfterPowerCut(w.random)
		followers := slices.DeleteFunc(w.up(), func(n *node) bool { return n == w.leader() })
		dead := followers[w.random.IntN(2)]
		retired = append(retired, dead.id)
		w.replace(dead)
	}
	members := w.up()
	for _, i := range w.random.Perm(3) {
		if backup := backups[members[i].id]; backup != nil && w.random.IntN(3) == 0 {
			w.restore(members[i], backup)
		} else {
			w.wipe(members[i])
		}
		appends := w.random.IntN(8)
		w.run(w.random.IntN(30), func(p packet) bool {
			w.forgetThePast()
			if !is(p, raftpb.MsgApp) || len(p.Entries) == 0 {
				return true
			}
			p.Entries = p.Entries[:1]
			appends--
			return appends >= 0
		})
	}
	w.forgetThePast()
	w.followTheRunbook(retired)
	for _, n := range w.up() {
		if status := n.Status(); !slices.Equal(status.Members, w.members) || status.Recovering != "" || w.leader() == nil {
			panic(fmt.Sprint("member ", n.id, " is left out: ", w.statuses()))
		}
	}
	return nil
}

// followTheRunbook acts only on what the nodes say.
func (w *world) followTheRunbook(retired []wire.ID) {
	excuse := func() {
		for _, n := range w.up() {
			for _, id := range retired {
				must(n.Excuse(id))
			}
			w.collect(n)
		}
		w.run(150, everything)
	}
	excuse()
	for range 3 {
		for _, n := range w.up() {
			members := n.Status().Members
			gone := slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return !slices.Contains(retired, m.ID) })
			if w.leader() == nil && 2*len(gone) >= len(members) {
				w.wipe(n)
				w.forgetThePast()
			}
		}
		excuse()
	}
	for _, n := range w.nodes { // the retired come first, or the new ones would have no majority
		if leader := w.leader(); leader != nil && n.Core == nil && leader.Membership().Has(n.id) {
			w.toggleMember(leader, wire.Member{ID: n.id})
			w.run(50, everything)
		}
	}
	for _, n := range w.up() {
		if leader := w.leader(); leader != nil && !leader.Membership().Has(n.id) {
			w.toggleMember(leader, wire.Member{ID: n.id})
			w.run(100, everything)
		}
	}
}

func TestRandomRebuildsAfterReplacements(t *testing.T) {
	for seed := range 3 * *seeds {
		if failure := rebuildAfterReplacements(seed); failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}
