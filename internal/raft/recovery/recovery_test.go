package recovery_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	incarnation = 1000
	bootstrapID = 7
)

var (
	three = group(1, 1, 2, 3)
	five  = group(1, 1, 2, 3, 4, 5)
	empty wire.Report
)

func group(index uint64, ids ...wire.ID) wire.Membership {
	membership := wire.Membership{BootstrapID: bootstrapID, Index: index}
	for _, id := range ids {
		membership.Members = append(membership.Members, wire.Member{ID: id})
	}
	return membership
}

func at(term, index uint64) wire.Position { return wire.Position{Term: term, Index: index} }

// holding is the report of a recovered member of three whose log ends at the given entry.
func holding(term, index uint64) wire.Report {
	return wire.Report{Term: term, Log: at(term, index), Durable: at(term, index), Current: three}
}

// member is the rule, and what its caller would keep.
type member struct {
	*recovery.Rule
	t          *testing.T
	local      recovery.Local
	last       recovery.Actions
	joined     bool
	bootstraps []wire.Membership
}

// restart starts member 1 of three, with the disk that own describes.
func restart(t *testing.T, own wire.Report) *member {
	return start(t, recovery.Config{ID: 1, Members: three.Members}, own)
}

func start(t *testing.T, config recovery.Config, own wire.Report) *member {
	config.Incarnation = incarnation
	m := &member{t: t, local: recovery.Local{Term: own.Term, Committed: own.Current, Newest: own.Proposed}}
	rule, actions := recovery.Start(config, own.Durable, m.local)
	m.Rule = rule
	m.do(actions)
	return m
}

func (m *member) do(actions recovery.Actions) {
	m.last = actions
	if actions.Bootstrap != nil {
		m.bootstraps = append(m.bootstraps, *actions.Bootstrap)
		m.local.Committed = *actions.Bootstrap
	}
	if actions.Join {
		if m.joined {
			m.t.Fatal("it joined twice")
		}
		m.joined = true
		m.local.Term = actions.Term
	}
}

func (m *member) must(actions recovery.Actions, err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
	m.do(actions)
}

func (m *member) hear(from wire.ID, report wire.Report) {
	number, _ := m.Polls(m.local.Committed)
	m.do(m.Receive(from, number, report))
}

// rounds gives it the same answers so many times, from its peers in the order of their IDs.
func (m *member) rounds(count int, reports ...wire.Report) {
	for range count {
		_, peers := m.Polls(m.local.Committed)
		for i, report := range reports {
			m.hear(peers[i], report)
		}
	}
}

func (m *member) wantPolling(reason string, peers ...wire.ID) {
	m.t.Helper()
	_, polled := m.Polls(m.local.Committed)
	if m.joined || !slices.Equal(polled, peers) || !strings.Contains(m.Reason(), reason) {
		m.t.Fatalf("joined: %v, polling %v, %q; want it polling %v, %q", m.joined, polled, m.Reason(), peers, reason)
	}
}

func (m *member) wantMinimum(minimum wire.Position) {
	m.t.Helper()
	report, _ := m.Answer(m.local)
	reason := fmt.Sprintf("up to entry %d of term %d", minimum.Index, minimum.Term)
	if !m.joined || !m.BelowMinimum() || report.Log != minimum || !strings.Contains(m.Reason(), reason) {
		m.t.Fatalf("joined: %v, reporting %v, %q; want it below %v", m.joined, report.Log, m.Reason(), minimum)
	}
	if !m.MayVoteFor(minimum) || m.MayVoteFor(at(minimum.Term, minimum.Index-1)) {
		m.t.Fatalf("its votes do not begin at %v", minimum)
	}
}

func (m *member) wantRecovered() {
	m.t.Helper()
	_, polled := m.Polls(m.local.Committed)
	if !m.joined || m.BelowMinimum() || !m.MayVoteFor(wire.Position{}) || m.Reason() != "" || len(polled) > 0 {
		m.t.Fatalf("joined: %v, polling %v, %q; want it recovered", m.joined, polled, m.Reason())
	}
}

// Invariant 1.

func TestEveryPeerMustAnswerTwice(t *testing.T) {
	m := restart(t, holding(2, 5))
	for round := range 2 {
		if !m.last.Poll {
			t.Fatalf("round %d waits for a heartbeat", round)
		}
		m.wantPolling("members [2 3]", 2, 3)
		m.hear(2, holding(2, 5))
		m.hear(2, holding(2, 5))
		m.wantPolling("members [3]", 3)
		m.hear(3, holding(2, 5))
	}
	m.wantRecovered()
}

func TestAnswersToOtherRoundsAndIncarnationsDoNotCount(t *testing.T) {
	m := restart(t, holding(2, 5))
	first, _ := m.Polls(three)
	if first != incarnation {
		t.Fatalf("the first round is %d, which another incarnation could use too", first)
	}
	m.rounds(1, holding(2, 5), holding(2, 5))
	for _, number := range []uint64{0, first, first + 2} {
		m.do(m.Receive(2, number, holding(2, 5)))
	}
	m.wantPolling("members [2 3]", 2, 3)
}

func TestAPeerLearnedOfLateMustAnswerTwiceToo(t *testing.T) {
	committed := holding(2, 5)
	committed.Current = group(4, 1, 2, 3, 4)
	proposed := holding(2, 5)
	proposed.Proposed = group(4, 1, 2, 3, 4)
	for _, news := range []wire.Report{committed, proposed} {
		m := restart(t, holding(2, 5))
		m.rounds(1, holding(2, 5), holding(2, 5))
		m.rounds(1, news, holding(2, 5))
		m.wantPolling("members [4]", 4)
		m.hear(4, holding(2, 5))
		m.wantPolling("members [2 3 4]", 2, 3, 4)
		m.rounds(1, news, holding(2, 5), holding(2, 5))
		m.wantRecovered()
	}
}

func TestAMemberProposedInOurOwnLogIsPolledUntilALaterMembershipDropsIt(t *testing.T) {
	own := holding(2, 5)
	own.Proposed = group(4, 1, 2, 3, 4)
	m := restart(t, own)
	m.wantPolling("members [2 3 4]", 2, 3, 4)
	later := holding(2, 5)
	later.Current = group(5, 1, 2, 3)
	m.rounds(2, later, holding(2, 5))
	m.wantRecovered()
}

func TestRivalProposalsArePolledUntilOneIsCommitted(t *testing.T) {
	own := holding(2, 5)
	own.Proposed = group(4, 1, 2, 3, 4)
	rival := holding(2, 5)
	rival.Proposed = group(4, 1, 2, 3, 5)
	m := restart(t, own)
	m.hear(2, rival)
	m.wantPolling("members [3 4 5]", 3, 4, 5)
	settled := holding(2, 5)
	settled.Current = rival.Proposed
	m.hear(3, settled)
	m.wantPolling("members [5]", 5)
}

func TestAfterThePollItsContactsAreTheMembers(t *testing.T) {
	own := holding(2, 5)
	own.Current = group(4, 1, 2)
	m := restart(t, own)
	m.wantPolling("members [2]", 2, 3)
	own.Recovered = true
	m.rounds(2, own)
	if contacts := m.Contacts(own.Current); slices.Contains(contacts, wire.Member{ID: 3}) {
		t.Fatalf("a removed member is among %v", contacts)
	}
}

func TestAGroupOfOneJoinsAtOnce(t *testing.T) {
	own := holding(2, 5)
	own.Current = group(1, 1)
	start(t, recovery.Config{ID: 1, Members: own.Current.Members}, own).wantRecovered()
}

// Invariant 2.

func TestItJoinsInTheHighestTermOfAnyReport(t *testing.T) {
	high := holding(2, 5)
	high.Term = 9
	for place := range 3 {
		reports := []wire.Report{holding(2, 5), holding(2, 5), holding(2, 5)}
		reports[place] = high
		m := restart(t, reports[0])
		m.rounds(1, reports[1:]...)
		m.rounds(1, holding(2, 5), holding(2, 5))
		if !m.joined || m.local.Term != 9 {
			t.Errorf("member %d was in term 9, and it joined: %v, in term %d", place+1, m.joined, m.local.Term)
		}
	}
}

// Invariant 3.

func TestTheMinimumIsTheBestLogByTermAndThenByIndex(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(1, holding(3, 6), holding(2, 90))
	m.rounds(1, holding(3, 7), holding(2, 90))
	m.wantMinimum(at(3, 7))
	if m.MayVoteFor(at(2, 90)) || !m.MayVoteFor(at(4, 6)) {
		t.Fatal("it compares logs by their length")
	}
}

func TestTheMinimumEndsForGoodWhenTheDurableLogReachesIt(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 7), holding(2, 5))
	m.do(m.Synced(at(3, 6)))
	m.wantMinimum(at(3, 7))
	m.do(m.Synced(at(3, 7)))
	m.wantRecovered()
	m.do(m.Synced(at(2, 5))) // a later leader has overwritten the entries
	m.wantRecovered()
}

// Invariant 4.

func TestItPassesOnWhatItHasBeenTold(t *testing.T) {
	m := restart(t, holding(2, 5))
	told := holding(3, 7)
	told.Term = 4
	told.Current = group(6, 1, 2, 3)
	m.hear(2, told)
	want := wire.Report{Term: 4, Log: at(3, 7), Durable: at(2, 5), Current: told.Current}
	if got, ready := m.Answer(m.local); !ready || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	want.Term = 8
	want.Current = group(7, 1, 2)
	want.Proposed = group(8, 1)
	if got, _ := m.Answer(recovery.Local{Term: 8, Committed: want.Current, Newest: want.Proposed}); !reflect.DeepEqual(got, want) {
		t.Fatalf("once Raft knows better, got %+v, want %+v", got, want)
	}
}

func TestACommittedMembershipIsNotReportedAsProposed(t *testing.T) {
	report, _ := restart(t, holding(2, 5)).Answer(recovery.Local{Committed: three, Newest: three})
	if report.Proposed.Index != 0 {
		t.Fatalf("got %+v", report)
	}
}

// Invariant 5.

func TestARepollComesOnlyWhenAskedForAfterThePoll(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.hear(2, holding(3, 9))
	m.Repoll(m.local)
	m.wantPolling("members [3]", 3)
	m.hear(3, holding(2, 5))
	m.rounds(1, holding(3, 9), holding(2, 5))
	m.Repoll(m.local)
	m.rounds(1, holding(3, 9), holding(2, 5))
	if _, polled := m.Polls(three); len(polled) > 0 {
		t.Fatalf("after the re-poll it still asks %v", polled)
	}
}

func TestARepollCountsOurOwnDiskAsItWasAtTheStart(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 9), holding(2, 4))
	m.Repoll(m.local)
	m.do(m.Synced(at(2, 3)))
	m.rounds(1, holding(2, 4), holding(2, 4))
	m.wantMinimum(at(2, 5))
}

func TestARepollLowersTheMinimumToTheBestLogOnADisk(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 9), holding(2, 5))
	old := uint64(incarnation + 1)
	relayed := holding(2, 5)
	relayed.Log = at(3, 9)

	m.do(m.Receive(2, old, relayed)) // no re-poll is under way
	m.Repoll(m.local)
	m.do(m.Receive(2, old, relayed))
	m.hear(3, holding(3, 7))
	m.wantMinimum(at(3, 9))
	m.Repoll(m.local) // one is under way, and goes on
	m.hear(2, relayed)
	m.wantMinimum(at(3, 7))

	m.Repoll(m.local)
	m.rounds(1, holding(4, 20), holding(2, 5))
	m.wantMinimum(at(3, 7))

	m.Repoll(m.local)
	m.rounds(1, holding(2, 4), empty)
	m.wantRecovered()
}

func TestARepollLowersNothingIfMostDisksAreEmpty(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 9), holding(2, 5))
	m.Repoll(m.local)
	m.rounds(1, empty, empty)
	m.wantMinimum(at(3, 9))
}

func TestHalfOfTheDisksAreNotMost(t *testing.T) {
	own := holding(2, 5)
	own.Current = group(2, 1, 2, 3, 4)
	m := restart(t, own)
	m.rounds(2, holding(3, 9), own, own)
	m.Repoll(m.local)
	m.rounds(1, own, empty, empty)
	m.wantMinimum(at(3, 9))
}

func TestARepollWaitsForANewMember(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 9), holding(2, 5))
	m.Repoll(m.local)
	grown := holding(2, 5)
	grown.Current = group(4, 1, 2, 3, 4)
	m.rounds(1, grown, grown)
	m.wantMinimum(at(3, 9))
	m.hear(4, holding(3, 8))
	m.wantMinimum(at(3, 8))
}

// Invariant 6.

func TestAnEmptyMajorityWaitsForAVouch(t *testing.T) {
	m := restart(t, empty)
	m.rounds(3, holding(2, 5), empty)
	m.wantPolling("vouch for it", 2, 3)
	if m.last.Poll {
		t.Fatal("it polls without a pause")
	}
	vouched := holding(2, 5)
	vouched.Vouched = true
	m.rounds(1, empty, vouched)
	m.wantMinimum(at(2, 5))
}

func TestAVouchCountsOnlyInItsOwnRound(t *testing.T) {
	vouched := holding(2, 5)
	vouched.Vouched = true
	m := restart(t, empty)
	m.rounds(1, empty, vouched)
	m.rounds(1, empty, holding(2, 5))
	m.wantPolling("vouch for it", 2, 3)
}

func TestWhoNeedsNoVouch(t *testing.T) {
	t.Run("an empty minority", func(t *testing.T) {
		m := restart(t, empty)
		m.rounds(2, holding(2, 4), holding(2, 5))
		m.wantMinimum(at(2, 5))
	})
	t.Run("the survivor", func(t *testing.T) {
		m := restart(t, holding(2, 5))
		m.rounds(2, empty, empty)
		m.wantRecovered()
	})
	t.Run("a group that may start from nothing", func(t *testing.T) {
		m := start(t, recovery.Config{ID: 1, Members: three.Members, BootstrapWhenAllEmpty: true}, empty)
		m.rounds(2, empty, holding(2, 5))
		m.wantMinimum(at(2, 5))
	})
	t.Run("a group that its minimum stops", func(t *testing.T) {
		relayed := holding(2, 5)
		relayed.Log = at(3, 9)
		m := restart(t, empty)
		m.rounds(2, empty, relayed)
		m.wantMinimum(at(3, 9))
		if m.local.Term != 3 {
			t.Fatalf("it joined in term %d, below that of a log", m.local.Term)
		}
	})
}

func TestNewsOfAnotherMemberChangesTheReason(t *testing.T) {
	grown := holding(2, 5)
	grown.Current = group(4, 1, 2, 3, 4)
	for _, before := range []wire.Report{empty, holding(2, 5)} {
		m := restart(t, empty)
		m.rounds(2, before, empty)
		m.rounds(1, grown, empty)
		m.hear(4, grown)
		m.wantPolling("waiting for members [2 3 4]", 2, 3, 4)
	}
}

// Invariant 7.

func TestAGroupOfOneJoinsOnceItsFirstEntryIsDurable(t *testing.T) {
	m := start(t, recovery.Config{ID: 1, Members: group(1, 1).Members, BootstrapWhenAllEmpty: true}, empty)
	m.wantPolling("")
	m.do(m.Synced(at(1, 1)))
	m.wantRecovered()
}

func TestEmptyDisksMakeNoGroupUnlessAllowed(t *testing.T) {
	m := restart(t, empty)
	m.rounds(3, empty, empty)
	m.wantPolling("do not create this group", 2, 3)
}

func TestTheFirstMemberBootstrapsOnceAndIsSilentUntilThatIsDurable(t *testing.T) {
	m := start(t, recovery.Config{ID: 1, Members: three.Members, BootstrapWhenAllEmpty: true}, empty)
	m.rounds(1, empty, empty)
	if len(m.bootstraps) > 0 {
		t.Fatal("it bootstrapped after one round")
	}
	m.rounds(3, empty, empty)
	first := wire.Membership{BootstrapID: incarnation, Index: 1, Members: three.Members}
	if !reflect.DeepEqual(m.bootstraps, []wire.Membership{first}) {
		t.Fatalf("it bootstrapped %+v", m.bootstraps)
	}
	if _, ready := m.Answer(m.local); ready {
		t.Fatal("it tells of an entry that a crash would lose")
	}
	m.do(m.Synced(at(1, 1)))
	copied, ready := m.Answer(m.local)
	if !ready {
		t.Fatal("it stays silent")
	}
	m.rounds(1, empty, empty)
	m.wantPolling("", 2, 3)
	m.rounds(1, copied, empty)
	m.wantRecovered()
}

func TestOthersWaitForTheFirstMemberAndCopyItsEntry(t *testing.T) {
	m := start(t, recovery.Config{ID: 2, Members: three.Members, BootstrapWhenAllEmpty: true}, empty)
	m.rounds(3, empty, empty)
	m.wantPolling("waiting for the first member", 1, 3)
	m.rounds(2, holding(1, 1), empty)
	m.wantPolling("", 1, 3)
	if !reflect.DeepEqual(m.bootstraps, []wire.Membership{three}) {
		t.Fatalf("it bootstrapped %+v", m.bootstraps)
	}
	m.do(m.Synced(at(1, 1)))
	m.rounds(1, holding(1, 1), empty)
	m.wantRecovered()
}

func TestAnExcusedFirstMemberLeavesTheBootstrapToTheNext(t *testing.T) {
	m := start(t, recovery.Config{ID: 2, Members: three.Members, BootstrapWhenAllEmpty: true}, empty)
	m.must(m.Excuse(1))
	m.hear(3, empty)
	m.hear(3, empty)
	if len(m.bootstraps) != 1 {
		t.Fatalf("it bootstrapped %+v", m.bootstraps)
	}
}

func TestAnAnswerFromAnotherBootstrapCountsForNothing(t *testing.T) {
	foreign := holding(9, 90)
	foreign.Current.BootstrapID++
	m := restart(t, holding(2, 5))
	m.hear(3, holding(2, 5))
	m.hear(2, foreign)
	m.wantPolling("members [2] hold a group that was formed apart", 2)
	m.hear(2, empty)
	m.wantPolling("waiting for members [2 3]", 2, 3)
	m.rounds(1, empty, holding(2, 5))
	m.wantRecovered()
}

// The administrator's overrides.

func TestExcuseLeavesOutOnlyThatPeer(t *testing.T) {
	own := holding(2, 5)
	own.Current = five
	m := start(t, recovery.Config{ID: 1, Members: five.Members}, own)
	for _, id := range []wire.ID{0, 1} {
		if _, err := m.Excuse(id); err == nil {
			t.Errorf("it excused member %d", id)
		}
	}
	m.must(m.Excuse(5))
	m.rounds(1, own, own, own)
	m.rounds(1, holding(3, 7), own)
	m.wantPolling("members [4]", 4, 5)
	m.must(m.Excuse(4))
	m.wantMinimum(at(3, 7))
	if _, polled := m.Polls(five); len(polled) > 0 {
		t.Fatalf("after the poll it still asks %v", polled)
	}
}

func TestAfterThePollAnExcuseLowersTheMinimumOnlyThroughARepoll(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(2, 6), holding(3, 7))
	m.Repoll(m.local)
	m.hear(2, holding(2, 6))
	m.wantMinimum(at(3, 7))
	m.must(m.Excuse(3))
	m.wantMinimum(at(3, 7))
	m.Repoll(m.local)
	m.wantMinimum(at(3, 7))
	m.hear(2, holding(2, 6))
	m.wantMinimum(at(2, 6))
}

func TestVouchEndsTheRuleAndIsPassedOnUntilThereIsALeader(t *testing.T) {
	for rounds := 1; rounds <= 2; rounds++ {
		m := restart(t, holding(2, 5))
		m.rounds(rounds, holding(3, 7), holding(2, 5))
		m.must(m.Vouch())
		m.wantRecovered()
		before, _ := m.Answer(m.local)
		m.LeaderKnown()
		after, _ := m.Answer(m.local)
		if !before.Vouched || after.Vouched || m.local.Term != 3 {
			t.Fatalf("in term %d it reported %+v, and then %+v", m.local.Term, before, after)
		}
	}
}

func TestNobodyCanVouchForAnEmptyDisk(t *testing.T) {
	m := restart(t, empty)
	if _, err := m.Vouch(); err == nil {
		t.Fatal("it was accepted")
	}
	m.wantPolling("members [2 3]", 2, 3)
}

func TestAnExcusedMembersDiskCountsAsLost(t *testing.T) {
	m := restart(t, empty)
	m.must(m.Excuse(2))
	for range 3 {
		m.hear(3, holding(2, 5))
	}
	m.wantPolling("vouch for it", 2, 3)
	vouched := holding(2, 5)
	vouched.Vouched = true
	m.hear(3, vouched)
	m.wantMinimum(at(2, 5))
}

// The survivor may have been cut off since the day on which the chain was made.
func TestAnEmptyMajorityCopiesNoFirstEntryUnasked(t *testing.T) {
	m := restart(t, empty)
	m.rounds(3, empty, holding(1, 1))
	m.wantPolling("vouch for it", 2, 3)
	if len(m.bootstraps) > 0 {
		t.Fatalf("it copied %+v", m.bootstraps)
	}
	vouched := holding(1, 1)
	vouched.Vouched = true
	m.rounds(1, empty, vouched)
	m.do(m.Synced(at(1, 1)))
	m.rounds(1, empty, vouched)
	m.wantRecovered()
}

func TestARoundInWhichAPeerHasRestartedIsAskedAgain(t *testing.T) {
	restarted := holding(2, 5)
	restarted.Incarnation = 1
	m := restart(t, holding(2, 5))
	m.rounds(1, holding(3, 9), holding(2, 5))
	m.rounds(1, holding(3, 9), restarted)
	m.wantPolling("members [2 3]", 2, 3)
	m.rounds(1, holding(3, 9), restarted)
	m.wantMinimum(at(3, 9))

	m.Repoll(m.local)
	m.rounds(1, restarted, restarted)
	m.wantMinimum(at(3, 9))
	m.Repoll(m.local)
	m.rounds(1, restarted, restarted)
	m.wantRecovered()
}

func TestAVouchForAMachineOutsideTheGroupCountsForNothing(t *testing.T) {
	vouched := holding(2, 3)
	vouched.Vouched = true
	m := start(t, recovery.Config{ID: 1, Members: group(1, 1, 2, 3, 4).Members}, empty)
	for range 3 {
		m.hear(4, vouched)
		m.hear(2, empty)
		m.hear(3, holding(2, 5))
	}
	m.wantPolling("vouch for it", 2, 3, 4)
}

// The log that was relayed may be on a machine that has left the group, and still campaigns.
func TestAnEmptyMajorityThatHasJoinedStillWaitsForAVouch(t *testing.T) {
	survivor := holding(2, 5)
	survivor.Log = at(3, 9)
	m := restart(t, empty)
	m.rounds(2, empty, survivor)
	m.Repoll(m.local)
	m.rounds(1, empty, holding(3, 9))
	if !m.AwaitsVouch() || !strings.Contains(m.Reason(), "vouch for it") {
		t.Fatalf("it may vote, or does not say why not: %q", m.Reason())
	}
	vouched := holding(3, 9)
	vouched.Vouched = true
	m.Repoll(m.local)
	m.rounds(1, empty, vouched)
	if m.AwaitsVouch() {
		t.Fatal("it still may not vote")
	}
}

// Our disk is from when the group was members 1, 2 and 3. It has since become 1, 4 and 5.
func TestItDoesNotJoinOnTheWordOfAMembershipThatIsMostlyExcused(t *testing.T) {
	m := start(t, recovery.Config{ID: 1, Members: five.Members}, holding(2, 5))
	m.must(m.Excuse(2))
	m.must(m.Excuse(3))
	for range 2 { // they have yet to say what they know
		m.hear(4, empty)
		m.hear(5, empty)
	}
	m.wantPolling("no majority", 2, 3, 4, 5)
	current := holding(3, 9)
	current.Current = group(8, 1, 4, 5)
	for range 2 {
		m.hear(4, current)
		m.hear(5, current)
	}
	m.wantMinimum(at(3, 9))
}

func TestMachinesOutsideTheGroupAreAwaitedOnlyIfMostMembersMayHaveForgottenThem(t *testing.T) {
	polling := holding(2, 5)
	recovered := holding(2, 5)
	recovered.Recovered = true
	for name, c := range map[string]struct {
		second, third *wire.Report // nil if excused
		waits         bool
	}{
		"one restart":           {&recovered, &recovered, false},
		"two restarts":          {&recovered, &polling, true},
		"a restart and a death": {&recovered, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := start(t, recovery.Config{ID: 1, Members: five.Members}, polling)
			if c.third == nil {
				m.must(m.Excuse(3))
			}
			rounds := func() {
				for range 2 {
					m.hear(2, *c.second)
					if c.third != nil {
						m.hear(3, *c.third)
					}
				}
			}
			rounds()
			if c.waits {
				if reason := m.Reason(); m.joined || !strings.Contains(reason, "[4 5]") || !strings.Contains(reason, "not retired") {
					t.Fatalf("joined: %v, %q", m.joined, reason)
				}
				m.must(m.Excuse(4))
				m.must(m.Excuse(5))
				rounds()
			}
			if !m.joined {
				t.Fatal(m.Reason())
			}
		})
	}
}

func TestAnExcuseDoesNotLowerTheMinimumOfAMemberThatLostItsDisk(t *testing.T) {
	m := restart(t, empty)
	m.rounds(2, holding(2, 5), holding(3, 9))
	m.do(m.Synced(at(2, 4)))
	m.must(m.Excuse(3))
	m.Repoll(m.local)
	m.hear(2, holding(2, 5))
	m.wantMinimum(at(3, 9))
	if !strings.Contains(m.Reason(), "vouch for it") {
		t.Fatalf("it says %q", m.Reason())
	}
	vouched := holding(2, 5)
	vouched.Vouched = true
	m.Repoll(m.local)
	m.hear(2, vouched)
	m.wantMinimum(at(2, 5))
}

func TestOneDiskOfTwoIsEnoughForARepoll(t *testing.T) {
	other := holding(3, 9)
	other.Current = group(4, 1, 2)
	m := start(t, recovery.Config{ID: 1, Members: other.Current.Members}, empty)
	m.rounds(2, other)
	other.Durable = at(2, 5)
	m.Repoll(m.local)
	m.rounds(1, other)
	m.wantMinimum(at(2, 5))
}

func TestAReasonNamesWhoIsAwaitedAsTheCommandsDo(t *testing.T) {
	name := func(id wire.ID) string { return fmt.Sprint("base:", id-1) }
	m := start(t, recovery.Config{ID: 1, Members: three.Members, Name: name}, holding(2, 5))
	m.wantPolling("(2 is base:1, 3 is base:2): start what is down, or excuse", 2, 3)
	m.rounds(2, holding(2, 5), holding(3, 7))
	m.Repoll(m.local)
	m.hear(2, holding(2, 5))
	m.Repoll(m.local)
	if !strings.Contains(m.Reason(), "[3] to answer (3 is base:2)") {
		t.Fatalf("while a re-poll waits, it says %q", m.Reason())
	}
}

func TestARepollAsksTheProposedMemberThatItWaitsFor(t *testing.T) {
	m := restart(t, holding(2, 5))
	m.rounds(2, holding(3, 9), holding(2, 5))
	m.Repoll(m.local)
	proposing := holding(2, 5)
	proposing.Proposed = group(5, 1, 2, 3, 4)
	m.rounds(1, proposing, holding(2, 5))
	if _, polled := m.Polls(three); !slices.Equal(polled, []wire.ID{4}) {
		t.Fatalf("it asks %v, and says %q", polled, m.Reason())
	}
	m.hear(4, empty)
	m.wantRecovered()
}

// Invariant 11. A restart beside a majority must not leap, or it would depose the leader.
func TestAMemberLeapsToTheLatestStartUnlessMostAreRecovered(t *testing.T) {
	for recovered, want := range []uint64{900, 900, 2} {
		m := start(t, recovery.Config{ID: 1, Members: three.Members, StartedMs: 800}, holding(2, 5))
		reports := []wire.Report{holding(2, 5), holding(2, 5)}
		reports[0].StartedMs = 900
		for i := range recovered {
			reports[i].Recovered = true
		}
		m.rounds(2, reports...)
		if !m.joined || m.local.Term != want {
			t.Errorf("beside %d recovered peers: joined is %v, in term %d, want %d", recovered, m.joined, m.local.Term, want)
		}
	}
}
