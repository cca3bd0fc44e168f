package core_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// Each test here plays the one history that a clause of the restart rule is there for.

// ledByFirst returns a settled group that member 1 leads.
func ledByFirst(size int) *world {
	w := newWorld(0, size)
	w.run(50, everything)
	if w.leader() != w.nodes[0] {
		panic("member 1 has the first turn, and should lead")
	}
	return w
}

func (w *world) wipe(n *node) {
	w.crash(n)
	n.disk = &disktest.Disk{}
	w.start(n)
}

func among(ids ...wire.ID) func(packet) bool {
	return func(p packet) bool { return slices.Contains(ids, p.From) && slices.Contains(ids, p.To) }
}

func is(p packet, kind raftpb.MessageType) bool {
	return p.Kind == wire.KindRaft && p.Raft.Type == uint8(kind)
}

func onlyPolls(p packet) bool { return p.Kind == wire.KindPoll || p.Kind == wire.KindAnswer }

func TestNoVoteForALogBelowTheMinimum(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	w.settle(onlyPolls)
	w.run(200, among(2, 3))
	if leader := w.leader(); leader != nil {
		t.Fatalf("member %d leads without the committed entry", leader.id)
	}
	w.run(200, everything)
	if w.nodes[1].Status().Recovering != "" {
		t.Fatal("the group did not recover once member 1 was back")
	}
}

func TestNoCampaignBelowTheMinimum(t *testing.T) {
	w := ledByFirst(3)
	old := w.nodes[1].disk.AfterPowerCut(w.random)
	w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.crash(w.nodes[1])
	w.nodes[1].disk = old
	w.start(w.nodes[1])
	w.settle(onlyPolls)
	w.run(200, among(2, 3))
	if w.leader() != nil {
		t.Fatal("a log without the committed entry was elected")
	}
}

func TestTheMinimumIsPassedOnAndOnlyVouchDropsIt(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	w.settle(onlyPolls)
	w.wipe(w.nodes[0]) // the last copy: only member 2's memory says that there was one
	w.run(200, everything)
	if w.leader() != nil || !strings.Contains(w.nodes[0].Status().Recovering, "up to entry 3") {
		t.Fatalf("the group went on without a committed entry:%s", w.statuses())
	}
	clear(w.history) // the administrator accepts the loss
	must(w.nodes[0].Vouch())
	must(w.nodes[1].Vouch())
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatalf("no leader after vouching:%s", w.statuses())
	}
}

func TestEmptyDisksDoNotElectAStaleSurvivorUnasked(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.run(200, among(1, 2)) // member 3 misses a committed entry
	w.crash(w.nodes[1])
	w.wipe(w.nodes[0])
	w.nodes[1].disk = &disktest.Disk{}
	w.start(w.nodes[1])
	w.run(400, everything)
	if w.leader() != nil || !strings.Contains(w.nodes[0].Status().Recovering, "vouch") {
		t.Fatalf("the group went on without a committed entry:%s", w.statuses())
	}
	clear(w.history) // the administrator accepts the loss
	must(w.nodes[2].Vouch())
	w.run(400, everything)
	if w.leader() == nil || w.nodes[0].Status().Recovering+w.nodes[1].Status().Recovering != "" {
		t.Fatalf("the group did not recover after vouching:%s", w.statuses())
	}
}

// In a group of four or five, the leader and one follower are not a majority.
func TestAcknowledgementsOfAnEarlierIncarnationDoNotCount(t *testing.T) {
	for _, size := range []int{4, 5} {
		for _, late := range []bool{false, true} {
			w := ledByFirst(size)
			command := w.propose(w.nodes[0])
			held := w.settle(func(p packet) bool { return among(1, 2)(p) && !(late && p.From == 2) })
			w.wipe(w.nodes[1])
			w.settle(onlyPolls)
			w.network = held // member 3's append, and perhaps member 2's old acknowledgement
			w.settle(func(p packet) bool { return among(1, 3)(p) || p.From == 2 })
			if w.applied[command] != 0 {
				t.Errorf("%d members, late %v: committed with two copies", size, late)
			}
		}
	}
}

func TestResettingAPeersProgressDoesNotShrinkTheMajority(t *testing.T) {
	w := ledByFirst(4)
	command := w.propose(w.nodes[0])
	w.settle(among(1, 3))
	w.wipe(w.nodes[1])
	w.settle(onlyPolls)
	if w.applied[command] != 0 {
		t.Fatal("committed with two copies of four")
	}
}

// Member 3 answers before it has the entry, and the leader commits it before its own disk has it.
func TestTheSecondRoundFindsWhatWasCommittedDuringTheFirst(t *testing.T) {
	w := ledByFirst(3)
	leader := w.nodes[0]
	third := w.nodes[2]
	w.propose(leader)
	leader.write = nil // never finishes
	held := w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	held = append(held, w.settle(among(2, 3))...)
	w.network = held
	w.network = w.settle(among(1, 3))
	if leader.Status().Committed != 3 || third.Status().Committed != 3 {
		t.Fatalf("the entry should be committed:%s", w.statuses())
	}
	w.settle(onlyPolls)
	if !strings.Contains(w.nodes[1].Status().Recovering, "up to entry 3") {
		t.Fatalf("the minimum log position misses a committed entry:%s", w.statuses())
	}
}

func TestTheVoteInTheHighestTermIsSpent(t *testing.T) {
	w := ledByFirst(3)
	voter := w.nodes[1]
	w.wipe(voter)
	w.settle(onlyPolls)
	request := w.envelope(3, 2)
	term := w.nodes[0].Status().Term
	request.Raft = wire.Raft{Type: uint8(raftpb.MsgVote), Term: term, LogTerm: term, Index: 2}
	voter.Receive(request)
	w.collect(voter)
	answers := w.settle(func(p packet) bool { return !is(p, raftpb.MsgVoteResp) })
	if len(answers) != 1 || !answers[0].Raft.Reject {
		t.Fatalf("want one refusal, got %d answers", len(answers))
	}
}

// envelope returns an empty message that one member will take for another's.
func (w *world) envelope(from, to wire.ID) *wire.Message {
	sender := w.nodes[from-1]
	receiver := w.nodes[to-1]
	receiver.Receive(&wire.Message{Kind: wire.KindPoll, From: from, Incarnation: sender.incarnation})
	answer := receiver.Work().Messages[0]
	return &wire.Message{From: from, To: to, Incarnation: sender.incarnation, EchoedNonce: answer.SessionNonce}
}

func TestARestartedFollowerCostsNoElection(t *testing.T) {
	w := ledByFirst(3)
	term := w.nodes[0].Status().Term
	for range 5 {
		w.wipe(w.nodes[1])
		command := w.propose(w.nodes[0])
		w.settle(everything)
		if w.applied[command] == 0 {
			t.Fatal("the commit had to wait for a tick")
		}
		w.run(50, everything)
	}
	if status := w.nodes[1].Status(); status.Term != term || status.Applied != w.furthest {
		t.Fatalf("term was %d, and now:%s", term, w.statuses())
	}
}

func TestAMemberWhoJoinedMeanwhileIsPolledToo(t *testing.T) {
	w := ledByFirst(3)
	w.crash(w.nodes[1])
	leader := w.nodes[0]
	w.nodes = append(w.nodes, &node{id: 4})
	leader.ProposeMembers(leader.Membership(), append(slices.Clone(w.members), wire.Member{ID: 4}), func(any, error) {})
	w.collect(leader)
	w.settle(everything)
	w.start(w.nodes[1])
	w.run(50, everything)
	if !strings.Contains(w.nodes[1].Status().Recovering, "[4] to answer") {
		t.Fatal(w.statuses())
	}
}

// FuzzReceive has a member say anything at all that the decoder lets through, to a leader or to a follower.
func FuzzReceive(f *testing.F) {
	for kind := range uint8(24) {
		for _, to := range []byte{0, 1} {
			f.Add([]byte{to, 0, kind, 2, 2, 9, 9, 0, 8, 1, to, 0, kind, 3, 2, 2, 9, 1, 3, 2})
			f.Add([]byte{to, kind, 0, 2, 2, 9, 9, 0, 8, 1})
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		w := ledByFirst(3)
		envelopes := []*wire.Message{w.envelope(3, 1), w.envelope(3, 2)}
		for b := range slices.Chunk(script, 10) {
			if len(b) < 10 {
				break
			}
			n := w.nodes[b[0]%2]
			m := *envelopes[b[0]%2]
			small := func(i int) uint64 { return uint64(b[i] % 12) }
			m.Kind = wire.Kind(b[1] % 9)
			m.Number = small(5)
			m.Raft = wire.Raft{
				Type: b[2], Term: small(3), LogTerm: small(4), Index: small(5), Commit: small(6),
				Reject: b[7]%2 == 1, Hint: small(7), Context: string(b[:b[8]%10]),
			}
			members := wire.Membership{BootstrapID: 1, Index: small(6), Members: w.members[b[9]%3:]}
			m.Snapshot = wire.Snapshot{Position: wire.Position{Term: 1 + small(4), Index: 1 + small(5)}, Membership: members}
			for i := range uint64(b[9] % 3) {
				entry := []wire.Entry{{Kind: wire.EntryCommand}, wire.MembershipEntry(members)}[b[8]%2]
				entry.Position = wire.Position{Term: small(7), Index: small(5) + i + 1}
				entry.Proposal.Number = small(8)
				m.Entries = append(m.Entries, entry)
			}
			n.Receive(&m)
			n.Tick()
			if work := n.Work(); work.Write != nil {
				n.Written(1)
			}
		}
	})
}

func TestAProposedMemberIsPolledToo(t *testing.T) {
	w := ledByFirst(3)
	w.crash(w.nodes[1])
	leader := w.nodes[0]
	w.nodes = append(w.nodes, &node{id: 4})
	leader.ProposeMembers(leader.Membership(), append(slices.Clone(w.members), wire.Member{ID: 4}), func(any, error) {})
	w.collect(leader)
	w.settle(among(1))
	w.start(w.nodes[1])
	w.settle(onlyPolls)
	if !strings.Contains(w.nodes[1].Status().Recovering, "[4] to answer") {
		t.Fatal(w.statuses())
	}
}

// Had it taken more entries, they would be the minimum log position, and it could never lead again to deliver them.
func TestARemovedLeaderLeavesNoMinimumOutOfReach(t *testing.T) {
	w := ledByFirst(3)
	leader := w.nodes[0]
	leader.ProposeMembers(leader.Membership(), w.members[1:], func(any, error) {})
	w.collect(leader)
	acknowledgements := w.settle(func(p packet) bool { return p.From == 1 })
	w.propose(leader)
	w.network = acknowledgements
	w.settle(func(p packet) bool { return p.To == 1 })
	for _, n := range w.nodes[1:] {
		w.crash(n)
		w.start(n)
	}
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatal(w.statuses())
	}
}

func TestAGroupOfOneDoesNotTrustItsSavedCommitIndex(t *testing.T) {
	w := ledByFirst(1)
	n := w.nodes[0]
	w.propose(n)
	w.settle(everything)
	w.crash(n)
	w.start(n)
	w.settle(everything)
	n.reads = append(n.reads, [2]uint64{n.ReadIndex(), w.furthest})
	for len(n.reads) > 0 { // collect panics if it passes too early
		w.finishWrite(n)
		n.Tick()
		w.collect(n)
		w.runTask(n)
	}
}
