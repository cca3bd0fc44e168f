package core_test

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// atSites puts members 1 and 4 at one site, 2 and 5 at another, and 3 alone.
func atSites(w *world) {
	w.sites = map[wire.ID]string{1: "a", 2: "b", 3: "c", 4: "a", 5: "b"}
	w.leaseTicks = 4 * core.TicksPerHeartbeat
}

func ledByFirstAtSites(size int) *world {
	w := newWorld(0, size, atSites)
	w.run(50, everything)
	return w
}

func isAcknowledgement(p packet) bool { return p.Kind == wire.KindPing && p.Raft.Index > 0 }

// entriesOnlyTo passes the leader's entries to some members, and all acknowledgements but those for the leader.
func entriesOnlyTo(ids ...wire.ID) func(packet) bool {
	return func(p packet) bool { return isAcknowledgement(p) || is(p, raftpb.MsgApp) && slices.Contains(ids, p.To) }
}

// wantApplied requires exactly some members to have got beyond an index.
func (w *world) wantApplied(t *testing.T, beyond uint64, want ...wire.ID) {
	t.Helper()
	var got []wire.ID
	for _, n := range w.up() {
		if n.Status().Applied > beyond {
			got = append(got, n.id)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("members %v have applied it, and not %v: %s", got, want, w.statuses())
	}
}

func TestFarMembersCommitBeforeAnythingHasGoneBackToTheLeader(t *testing.T) {
	for _, c := range []struct {
		size          int
		sent, applied []wire.ID
	}{
		{3, []wire.ID{2, 3}, []wire.ID{2, 3}},
		{5, []wire.ID{2, 3, 4, 5}, []wire.ID{2, 3, 4, 5}},
		{5, []wire.ID{2, 3, 5}, []wire.ID{2, 5}},
		{5, []wire.ID{3, 4}, []wire.ID{3}},
		{5, []wire.ID{2, 4, 5}, []wire.ID{2, 4, 5}},
		{5, []wire.ID{3}, nil},
		{5, []wire.ID{4}, nil},
	} {
		w := ledByFirstAtSites(c.size)
		before := w.furthest
		w.propose(w.nodes[0])
		w.settle(entriesOnlyTo(c.sent...))
		w.wantApplied(t, before, c.applied...)
	}
}

func TestAReadWaitsForWhatAFarMemberHasCommitted(t *testing.T) {
	for _, reader := range []int{0, 3} {
		w := ledByFirstAtSites(5)
		w.propose(w.nodes[0])
		w.settle(entriesOnlyTo(3, 4))
		n := w.nodes[reader]
		n.reads = append(n.reads, [2]uint64{n.ReadIndex(), w.furthest})
		w.collect(n)
		w.run(8, func(p packet) bool { return !is(p, raftpb.MsgAppResp) }) // the world panics at a stale read
		w.run(8, everything)
		if len(n.reads) > 0 {
			t.Fatal("the read never ends:", w.statuses())
		}
	}
}

func TestAReadEndsThoughTheEntriesThatItWaitsForAreDropped(t *testing.T) {
	w := ledByFirstAtSites(5)
	first := w.nodes[0]
	for range 5 {
		w.propose(first)
	}
	first.reads = append(first.reads, [2]uint64{first.ReadIndex(), w.furthest})
	w.collect(first)
	w.settle(func(p packet) bool { return !is(p, raftpb.MsgApp) })
	w.run(100, among(2, 3, 4, 5))
	w.run(20, everything)
	if len(first.reads) > 0 {
		t.Fatal("the read never ends:", w.statuses())
	}
}

func TestAFarMemberForgetsTheAcknowledgementOfADiskThatIsGone(t *testing.T) {
	w := ledByFirstAtSites(5)
	before := w.furthest
	w.propose(w.nodes[0])
	w.network = w.settle(entriesOnlyTo(4))
	w.wipe(w.nodes[3])
	w.network = w.settle(onlyPolls)
	w.settle(entriesOnlyTo(3))
	w.wantApplied(t, before)
}

func TestAFarMemberCountsNoAcknowledgementOfAnotherTerm(t *testing.T) {
	w := ledByFirstAtSites(5)
	for range 5 {
		w.propose(w.nodes[0])
	}
	w.settle(entriesOnlyTo(4))
	w.run(100, among(2, 3, 5))
	before := w.furthest
	w.propose(w.nodes[1])
	w.settle(entriesOnlyTo(3))
	w.wantApplied(t, before)
}

// Until then it may not have the leader's members, and the entries that are counted may be of an earlier term.
func TestAFarMemberWaitsForTheFirstCommitOfATerm(t *testing.T) {
	w := ledByFirstAtSites(5)
	before := w.furthest
	w.nodes[0].TransferLeadership(4)
	w.collect(w.nodes[0])
	w.settle(func(p packet) bool { return !is(p, raftpb.MsgAppResp) })
	if w.nodes[2].Status().Leader != 4 {
		t.Fatal("the lead has not moved:", w.statuses())
	}
	w.wantApplied(t, before)
}

// The member who is leaving does not count for its own removal.
func TestAFarMemberLeavesAChangeOfMembershipToTheLeader(t *testing.T) {
	w := ledByFirstAtSites(5)
	before := w.furthest
	w.toggleMember(w.nodes[0], w.members[3])
	w.settle(entriesOnlyTo(3, 4))
	w.wantApplied(t, before)
}

func TestALateAcknowledgementPutsOffNoElection(t *testing.T) {
	ticksToElect := func(lateBy int) (ticks int) {
		w := ledByFirstAtSites(5)
		before := w.furthest
		w.propose(w.nodes[0])
		late := w.settle(func(p packet) bool { return is(p, raftpb.MsgApp) })
		w.crash(w.nodes[0])
		w.crash(w.nodes[3])
		w.run(lateBy, everything)
		w.network = slices.DeleteFunc(late, func(p packet) bool { return !isAcknowledgement(p) })
		w.settle(everything)
		w.wantApplied(t, before, 2, 3, 5)
		for ticks = lateBy; w.leader() == nil; ticks++ {
			w.run(1, everything)
		}
		return ticks
	}
	if prompt, late := ticksToElect(0), ticksToElect(15); late != prompt {
		t.Fatalf("the election took %d ticks, and not %d", late, prompt)
	}
}

func TestRandomHistoriesAtSites(t *testing.T) {
	for name, play := range map[string]func(seed uint64) (*world, any){
		"three with bad disks": func(seed uint64) (*world, any) {
			c := chaos{size: 3, badDisks: true}
			failure := c.play(seed, atSites)
			return c.world, failure
		},
		"five with bad disks": func(seed uint64) (*world, any) {
			c := chaos{size: 5, badDisks: true}
			failure := c.play(seed, atSites)
			return c.world, failure
		},
		"changing, with a bad disk": func(seed uint64) (*world, any) {
			c := chaos{size: 5, badDisks: true, reshape: true}
			failure := c.play(seed, atSites)
			return c.world, failure
		},
		"with an administrator": func(seed uint64) (*world, any) {
			a := administered{chaos: chaos{size: 5}}
			failure := a.play(seed, atSites)
			return a.world, failure
		},
		"bare majorities": func(seed uint64) (*world, any) {
			b := bareMajorities{chaos: chaos{size: 5, reshape: true}}
			failure := b.play(seed, atSites)
			return b.world, failure
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			early := 0
			for seed := range *seeds / 3 {
				w, failure := play(seed)
				if failure != nil {
					t.Errorf("seed %d: %v", seed, failure)
				}
				early += w.early
			}
			t.Log(early, "entries were applied before any leader had committed them")
			if early < int(*seeds/3) {
				t.Error("too little happened for these histories to show anything")
			}
		})
	}
}

func TestMembersThatHearTheLeaderRefuseOneThatDoesNot(t *testing.T) {
	w := ledByFirstAtSites(5)
	term := w.nodes[0].Status().Term
	w.run(5*electionTicks, func(p packet) bool { return p.From != 1 || p.To != 3 })
	if status := w.nodes[0].Status(); !status.Leading || status.Term != term {
		t.Fatal("there was an election:", w.statuses())
	}
}
