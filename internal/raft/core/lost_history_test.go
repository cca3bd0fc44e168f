package core_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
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
