package core_test

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// N313. The lost log is the longer, so its member has applied the index that the new leader names.
func TestAMemberOfALostHistoryFinishesNoRead(t *testing.T) {
	w := ledByFirst(3)
	lost := w.nodes[0]
	second := w.nodes[1].disk.AfterPowerCut(w.random)
	third := w.nodes[2].disk.AfterPowerCut(w.random)
	for range 10 {
		w.propose(lost)
		w.run(2, everything)
	}
	w.restore(w.nodes[1], second)
	w.restore(w.nodes[2], third)
	w.forgetThePast()
	apart := func(p packet) bool { return p.To != lost.id && p.From != lost.id }
	w.run(20, apart)
	for _, n := range w.nodes[1:] {
		must(n.Excuse(lost.id))
		w.collect(n)
	}
	w.run(200, apart)

	noAppends := func(p packet) bool { return p.To != lost.id || !is(p, raftpb.MsgApp) }
	w.run(50, noAppends)
	leader := w.leader()
	if leader == nil || lost.Status().Leader != leader.id || lost.Status().Applied < leader.Status().Applied {
		t.Fatalf("member 1 should follow a leader whose log is shorter:%s", w.statuses())
	}
	round := lost.ReadIndex()
	w.collect(lost)
	w.run(50, noAppends)
	if lost.ReadIndexDone() >= round {
		t.Fatal("it takes its machine for the group's")
	}
}

// N342. The backup's last change of members has a higher index than those that added members 4 and 5.
func TestABackupOfALostHistoryHidesNoMember(t *testing.T) {
	w := ledByFirst(3)
	early := w.nodes[0].disk.AfterPowerCut(w.random)
	for range 20 {
		w.propose(w.leader())
		w.run(2, everything)
	}
	for range 2 { // member 2 leaves, and comes back
		w.toggleMember(w.leader(), wire.Member{ID: 2})
		w.run(50, everything)
	}
	third := w.nodes[2]
	backup := third.disk.AfterPowerCut(w.random)
	lost := third.Membership()

	for _, n := range w.nodes {
		w.crash(n)
	}
	w.restore(w.nodes[0], early)
	w.wipe(w.nodes[1])
	w.wipe(third)
	w.forgetThePast()
	w.run(50, everything)
	must(w.nodes[0].Vouch())
	w.collect(w.nodes[0])
	w.run(200, everything)
	for range 2 {
		w.toggleMember(w.leader(), wire.Member{ID: w.enlist().id})
		w.run(100, everything)
	}
	w.wantMembers(t, 1, 2, 3, 4, 5)
	if index := third.Membership().Index; index >= lost.Index {
		t.Fatalf("the members changed at %d, which should be before %d", index, lost.Index)
	}

	w.run(200, func(p packet) bool { return p.To > 2 && p.From > 2 })
	committed := w.furthest
	for _, n := range w.nodes[2:] {
		if n.Status().Leader == n.id {
			w.propose(n)
		}
	}
	w.run(10, func(p packet) bool { return p.To > 2 && p.From > 2 })
	if w.furthest == committed {
		t.Fatalf("members 3, 4 and 5 should have committed an entry:%s", w.statuses())
	}

	w.restore(third, backup)
	w.run(300, func(p packet) bool { return p.To <= 3 && p.From <= 3 })
	for _, n := range w.nodes[:2] {
		if n.Status().Leader == n.id {
			t.Fatalf("member %d leads without a committed entry:%s", n.id, w.statuses())
		}
	}
	if status := third.Status(); !strings.Contains(status.Recovering, "[4 5]") || len(status.Members) != 5 {
		t.Fatalf("member 3 should wait for 4 and 5:%s", w.statuses())
	}
}
