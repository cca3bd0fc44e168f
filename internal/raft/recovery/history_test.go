package recovery_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// These tests are of N342, and invariant 12.

// abandoned is a backup from a lost history, in which the members last changed at the given index.
func abandoned(index uint64) wire.Report {
	report := holding(2, 60)
	report.Current = group(index, 1, 2, 3)
	return report
}

// grown is a recovered member of the history that went on, and gained two members.
func grown() wire.Report {
	report := holding(9, 30)
	report.Current = group(20, 1, 2, 3, 4, 5)
	report.Recovered = true
	return report
}

func (m *member) wantToPassOn(want wire.Membership) {
	m.t.Helper()
	if report, _ := m.Answer(m.local); report.Current.Index != want.Index || !slices.Equal(report.Current.Members, want.Members) {
		m.t.Fatalf("it passes on %v as committed, want %v", report.Current, want)
	}
}

func TestAMembershipOfALostHistoryHidesNobodyFromThePoll(t *testing.T) {
	for _, index := range []uint64{20, 50} {
		m := restart(t, abandoned(index))
		m.rounds(1, grown(), grown())
		m.wantPolling("members [4 5]", 4, 5)
		m.wantToPassOn(grown().Current)
		ahead := grown()
		ahead.Log = at(9, 35)
		ahead.Durable = ahead.Log
		m.rounds(1, ahead, ahead)
		m.rounds(1, grown(), grown(), ahead, ahead)
		m.wantMinimum(at(9, 35))

		for range 2 {
			m.Repoll(m.local)
			m.rounds(1, grown(), grown())
			m.wantMinimum(at(9, 35))
			m.rounds(1, ahead, ahead)
			m.wantMinimum(at(9, 35))
			m.wantToPassOn(grown().Current)
		}
	}
}

func TestASoundMemberDoesNotTakeOverTheMembershipOfALostHistory(t *testing.T) {
	m := restart(t, grown())
	m.hear(2, abandoned(50))
	m.wantToPassOn(grown().Current)
	m.hear(3, grown())
	m.wantPolling("members [4 5]", 4, 5)
}

func TestMostOfTheBestLogsMembersMustAnswer(t *testing.T) {
	m := restart(t, abandoned(50))
	for _, id := range []wire.ID{3, 4, 5} {
		m.must(m.Excuse(id))
	}
	m.rounds(2, grown())
	m.wantPolling("no majority", 2, 3, 4, 5)
}

func TestAWaitForAMemberOfTheBestLogEndsWhenThatIsRemoved(t *testing.T) {
	m := restart(t, abandoned(50))
	m.rounds(1, grown(), grown())
	m.hear(4, grown())
	m.wantPolling("members [5]", 5)
	shrunk := grown()
	shrunk.Log = at(9, 31)
	shrunk.Durable = shrunk.Log
	shrunk.Current = group(31, 1, 2, 3, 4)
	m.hear(2, shrunk)
	m.rounds(2, shrunk, shrunk, shrunk)
	m.wantMinimum(at(9, 31))
}

func TestARecoveredPeerThatIsBehindBringsBackNoRemovedMember(t *testing.T) {
	own := holding(3, 9)
	own.Current = group(9, 1, 2)
	unaware := holding(3, 9)
	unaware.Proposed = own.Current
	for _, peer := range []wire.Report{holding(3, 8), holding(2, 15), unaware} {
		peer.Recovered = true
		m := start(t, recovery.Config{ID: 1, Members: own.Current.Members}, own)
		m.rounds(2, peer)
		m.wantRecovered()
	}
}
