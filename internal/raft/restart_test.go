package raft_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
)

// staysHeldBack checks that a member waits, says why, and that nobody takes over meanwhile.
func (g *group) staysHeldBack(id raft.ID, reason string) {
	g.t.Helper()
	node := g.running[id]
	g.eventually("the reason is "+reason, func() bool { return strings.Contains(node.Status().Recovering, reason) })
	for end := time.Now().Add(quiet); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if err := node.ReadIndex(g.context()); !errors.Is(err, raft.ErrRecovering) || !strings.Contains(err.Error(), reason) {
			g.t.Fatalf("member %d's read index returned %v, want a wait for %q", id, err, reason)
		}
		if leader := node.Status().Leader; leader != 0 {
			g.t.Fatalf("member %d follows %d", id, leader)
		}
	}
}

// loseOneCopy leaves "precious" committed but only on member 1's disk, with member 1
// down. Member 2 held it and has been given an old or empty disk; 3 never saw it.
func loseOneCopy(t *testing.T, empty bool) *group {
	g := newGroup(t, 3, nil)
	g.commit("first")
	g.agree("first")
	g.stop(2)
	restore := g.backUp(2)
	g.start(2)
	g.agree("first")

	g.isolate(3, true)
	g.commit("precious", 1, 2)
	g.catchUp(1)
	g.stop(1, 2)
	restore()
	if empty {
		g.wipe(2)
	}
	g.isolate(3, false)
	g.start(2)
	return g
}

func TestOldOrEmptyDiskWaitsForTheOnlyCopy(t *testing.T) {
	for name, empty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			g := loseOneCopy(t, empty)
			g.staysHeldBack(2, "[1] to answer")
			g.stop(2) // starting twice must not launder the disk
			g.start(2)
			g.staysHeldBack(2, "[1] to answer")
			g.start(1)
			g.commit("later")
			g.agree("first", "precious", "later")
		})
	}
}

// This is the test above with the rule taken out, which is what a false Vouch does.
func TestWithoutTheRuleTheEntryIsLost(t *testing.T) {
	g := loseOneCopy(t, false)
	g.check(g.running[2].Vouch())
	g.commit("later")
	g.agree("first", "later")
}

func TestFollowerReturnsOldOrEmptyUnderALiveLeader(t *testing.T) {
	g := newGroup(t, 3, nil)
	want := g.commitMany("a", 5, 100)
	g.agree(want...)
	id := g.except(g.leader())[0]
	g.stop(id)
	restore := g.backUp(id)
	g.start(id)
	for i, damage := range []func(){restore, func() { g.wipe(id) }, func() { g.wipe(id) }, restore} {
		want = append(want, g.commitMany(string(rune('b'+i)), 5, 100)...)
		g.agree(want...)
		g.stop(id)
		damage()
		g.start(id)
	}
	g.agree(want...)
}

func TestDeadMemberIsExcusedAndReplaced(t *testing.T) {
	g := newGroup(t, 3, nil)
	g.commit("first")
	g.agree("first")
	g.stop(2, 3)
	g.start(2)
	g.staysHeldBack(2, "[3] to answer")
	g.check(g.running[2].Excuse(3))
	g.catchUp(2)
	g.check(g.running[2].RemoveMember(g.context(), 3))
	g.members = append(slices.Clone(g.members[:2]), named(4))
	g.start(4)
	g.check(g.running[1].AddMember(g.context(), named(4)))
	g.agree("first")
	g.stop(1)
	g.commit("second")
	g.agree("first", "second")
}

func TestEmptyDirectoriesDoNotCreateAGroup(t *testing.T) {
	g := emptyGroup(t, 3, nil)
	g.startAll()
	g.staysHeldBack(1, "do not create")
	if g.running[1].Vouch() == nil {
		t.Fatal("an empty directory was vouched for")
	}
}

func TestEmptyDirectoriesFormAgainOnlyIfAllAreEmpty(t *testing.T) {
	g := emptyGroup(t, 3, func(config *raft.Config) { config.BootstrapWhenAllEmpty = true })
	g.start(1, 2)
	g.staysHeldBack(1, "[3] to answer")
	g.start(3)
	g.commit("first")
	g.agree("first")

	g.stopAll()
	g.wipe(1)
	g.wipe(2)
	g.startAll()
	g.agree("first")

	g.stopAll()
	restore := g.backUp(3)
	for _, m := range g.members {
		g.wipe(m.ID)
	}
	g.startAll()
	g.commit("anew")
	g.agree("anew")

	// The old group's log has the same terms and indexes, and must not mix with the new one's.
	g.stop(2, 3)
	restore()
	g.start(3)
	g.staysHeldBack(3, "formed apart") // one peer of three is not enough to give way to
	g.start(2)
	select {
	case err := <-g.running[3].done:
		old := g.running[3]
		delete(g.running, 3)
		if !errors.Is(err, raft.ErrDiscarded) || len(old.list.all()) > 0 {
			t.Fatalf("the old disk applied %q, and ended with %v", old.list.all(), err)
		}
	case <-g.context().Done():
		t.Fatal("the old disk was not given up")
	}
	g.start(3)
	g.agree("anew")
}
