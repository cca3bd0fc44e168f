package core_test

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// After a power cut the old leader's disk has one entry more than the others, which was never
// committed. It answers their polls, and then dies for good. They have joined by then, so it is
// their re-polls that Excuse has to free.
func TestExcusingADeadMemberEndsARepoll(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(everything)
	w.propose(w.nodes[0])
	w.settle(among(1))
	for _, n := range w.nodes {
		w.crash(n)
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(8, onlyPolls)
	w.crash(w.nodes[0])

	for range 5 { // as `kestrel members replace` is run again and again
		for _, n := range w.up() {
			must(n.Excuse(1))
			w.collect(n)
		}
		w.run(400, everything)
	}
	if w.leader() == nil {
		t.Fatalf("two sound members of three, which have excused the third, have no leader:%s", w.statuses())
	}
}

// The backup lacks no entry, so the member recovers at once. Then its disk is as it left it, and may be vouched for.
func TestTheTermThatAPollFoundOutlivesAVouch(t *testing.T) {
	w := ledByFirst(3)
	restored := w.nodes[2]
	backup := restored.disk.Synced()
	old := restored.Status().Term
	w.nodes[0].TransferLeadership(2)
	w.collect(w.nodes[0])
	w.settle(func(p packet) bool { return is(p, raftpb.MsgTimeoutNow) || is(p, raftpb.MsgVote) })
	w.crash(restored)
	restored.disk = backup
	w.start(restored)
	w.settle(onlyPolls)
	if status := restored.Status(); status.Recovering != "" || status.Term == old {
		t.Fatalf("the history did not begin as it should:%s", w.statuses())
	}
	w.crash(restored)
	w.start(restored)
	must(restored.Vouch())
	if restored.Status().Term == old {
		t.Fatal("it could vote again in the next term")
	}
}

// A vouch ends when its member hears of a leader. This one is cut off first, and falls behind.
func TestAVouchFromBeforeTheDisksWereLostCountsForNothing(t *testing.T) {
	w := ledByFirst(3)
	w.run(100, among(1, 2))
	must(w.nodes[2].Vouch())
	committed := w.propose(w.nodes[0])
	w.run(100, among(1, 2))
	w.wipe(w.nodes[0])
	w.wipe(w.nodes[1])
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, everything)
	if !strings.Contains(w.nodes[0].Status().Recovering, "vouch for it") {
		t.Fatalf("the others should wait for a new vouch:%s", w.statuses())
	}
}

// Member 1's backup is from when the group was 1 and 2. It is now 1 and 3, and machine 2 has been emptied and still runs.
func TestABackupDoesNotReviveAGroupWithAMachineThatWasRemoved(t *testing.T) {
	w := ledByFirst(3)
	first := w.nodes[0]
	change := func(members ...wire.Member) {
		first.ProposeMembers(first.Membership(), members, func(any, error) {})
		w.collect(first)
		w.run(50, everything)
	}
	change(w.members[:2]...)
	backup := first.disk.Synced()
	committed := w.propose(first)
	change(w.members...)
	change(w.members[0], w.members[2])
	w.crash(first)
	first.disk = backup
	w.wipe(w.nodes[1])
	w.start(first)
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, among(1, 2))

	w.run(400, everything)
	if w.leader() == nil || first.Status().Applied < w.applied[committed] {
		t.Fatalf("the group should go on once member 3 can be reached:%s", w.statuses())
	}
}

// Member 1 holds the entry that adds a third member, and has not heard that it is committed. The other two go on without it.
func TestTwoLostDisksOfAGroupThatHasJustGrownToThreeNeedAVouch(t *testing.T) {
	w := ledByFirst(3)
	w.nodes[0].TransferLeadership(2)
	w.collect(w.nodes[0])
	w.run(50, everything)
	leader := w.nodes[1]
	change := func(members []wire.Member, allow func(packet) bool) {
		leader.ProposeMembers(leader.Membership(), members, func(any, error) {})
		w.collect(leader)
		w.run(10, allow)
	}
	change(w.members[:2], everything)
	known := w.nodes[0].Status().Committed
	change(w.members, func(p packet) bool { return p.To != 1 || p.Raft.Commit <= known })
	committed := w.propose(leader)
	w.run(10, among(2, 3))
	if w.applied[committed] == 0 {
		t.Fatalf("the history did not begin as it should:%s", w.statuses())
	}
	w.wipe(w.nodes[1])
	w.wipe(w.nodes[2])
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, everything)
	if w.leader() != nil || !strings.Contains(w.nodes[1].Status().Recovering, "vouch for it") {
		t.Fatalf("the others should wait for a vouch:%s", w.statuses())
	}
	must(w.nodes[0].Vouch())
	w.forgetThePast()
	w.run(400, everything)
	if w.leader() == nil {
		t.Fatalf("the vouch did not end the wait:%s", w.statuses())
	}
}
