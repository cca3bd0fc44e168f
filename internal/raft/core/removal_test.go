package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// Two members commit a command while member 3 is behind, and one of them is then to be removed. The
// other comes back from a backup, the only bad disk. Once the removal counts, it asks only member 3.
func TestRemovingAMemberOfThreeAndOneOldDiskLoseNothing(t *testing.T) {
	for name, leaving := range map[string]wire.ID{"the leader": 1, "a follower": 2} {
		t.Run(name, func(t *testing.T) {
			w := ledByFirst(3)
			first := w.nodes[0]
			staying := w.nodes[2-leaving]
			backup := staying.disk.Synced()
			committed := w.propose(first)
			w.settle(among(1, 2))
			first.ProposeMembers(first.Membership(), []wire.Member{{ID: staying.id}, {ID: 3}}, func(any, error) {})
			w.collect(first)
			w.settle(among(1, 2))
			if w.applied[committed] == 0 {
				t.Fatalf("the history did not begin as it should:%s", w.statuses())
			}

			w.crash(staying)
			staying.disk = backup
			w.start(staying)
			w.settle(onlyPolls)
			defer func() {
				if failure := recover(); failure != nil {
					t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
				}
			}()
			w.run(400, among(staying.id, 3))

			w.run(400, everything)
			if len(staying.Status().Members) != 2 || w.leader() == nil || staying.Status().Applied != w.furthest {
				t.Fatalf("the removal should end once all can be reached:%s", w.statuses())
			}
		})
	}
}

func TestARemovalWaitsForMostOfThoseWhoRemain(t *testing.T) {
	for size := 3; size <= 6; size++ {
		for holders := 1; holders < size; holders++ { // of those who remain
			w := ledByFirst(size)
			leader := w.nodes[0]
			leader.ProposeMembers(leader.Membership(), w.members[:size-1], func(any, error) {})
			w.collect(leader)
			w.settle(func(p packet) bool { return int(p.To) <= holders || int(p.To) == size })
			if removed := len(leader.Status().Members) < size; removed != (2*holders > size-1) {
				t.Errorf("%d of %d hold the removal, and the one who leaves; committed: %v", holders, size-1, removed)
			}
		}
	}
}

func TestARemovalThatWouldStopTheGroupIsRefused(t *testing.T) {
	w := ledByFirst(3)
	leader := w.nodes[0]
	w.crash(w.nodes[2])
	w.run(50, everything)
	var outcome error
	leader.ProposeMembers(leader.Membership(), []wire.Member{{ID: 1}, {ID: 3}}, func(_ any, err error) { outcome = err })
	w.collect(leader)
	w.run(50, everything)
	command := w.propose(leader)
	w.settle(everything)
	if outcome != core.ErrBusy || w.applied[command] == 0 {
		t.Fatalf("the removal gave %v:%s", outcome, w.statuses())
	}
}

// Member 2 has not heard that member 3's removal is committed. If those two could elect it, only member 3
// would know of that term once member 2 had lost its disk, and nobody asks member 3.
func TestTheVoteOfAMemberThatIsLeavingElectsNobody(t *testing.T) {
	w := ledByFirst(3)
	first := w.nodes[0]
	first.ProposeMembers(first.Membership(), w.members[:2], func(any, error) {})
	w.collect(first)
	w.settle(func(p packet) bool { return p.From != 1 || len(p.Entries) > 0 })
	if len(first.Status().Members) != 2 || len(w.nodes[1].Status().Members) != 3 {
		t.Fatalf("the history did not begin as it should:%s", w.statuses())
	}
	w.run(200, among(2, 3))
	w.wipe(w.nodes[1])
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%v:%s", failure, w.statuses())
		}
	}()
	w.run(400, among(1, 2))
	if w.leader() != first {
		t.Fatalf("member 1 should lead:%s", w.statuses())
	}
}
