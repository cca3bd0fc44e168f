package core_test

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// halfRefilled has members 1 and 2 commit a command without member 3. Member 2 then loses its disk,
// and has been sent only the start of the log again when member 1 loses its own.
func halfRefilled(t *testing.T) (w *world, committed string) {
	w = ledByFirst(3)
	committed = w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	w.settle(onlyPolls)
	w.run(100, func(p packet) bool {
		if is(p, raftpb.MsgApp) && p.Raft.Index > 0 && w.nodes[1].Status().Committed > 0 {
			return false
		}
		p.Entries = slices.DeleteFunc(slices.Clone(p.Entries), func(e wire.Entry) bool { return e.Index >= w.applied[committed] })
		return onlyPolls(p) || among(1, 2)(p)
	})
	if applied := w.nodes[1].Status().Applied; applied == 0 || applied >= w.applied[committed] {
		t.Fatalf("the history did not begin as it should:%s", w.statuses())
	}
	return w, committed
}

// wantNothingBeforeAVouch runs a group whose only whole disk is member 3's, which lacks a committed command.
func (w *world) wantNothingBeforeAVouch(t *testing.T, committed string) {
	t.Helper()
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, everything)
	if w.leader() != nil || !strings.Contains(w.nodes[0].Status().Recovering, "vouch for it") {
		t.Fatalf("the group should wait for a vouch:%s", w.statuses())
	}
}

func TestADiskThatIsHalfRefilledCountsAsLost(t *testing.T) {
	w, committed := halfRefilled(t)
	w.wipe(w.nodes[0])
	w.wantNothingBeforeAVouch(t, committed)

	delete(w.history, w.applied[committed]) // the administrator gives it up
	must(w.nodes[2].Vouch())
	w.run(400, everything)
	for _, n := range w.nodes {
		if w.leader() == nil || n.Status().Recovering != "" {
			t.Fatalf("the vouch should end the wait:%s", w.statuses())
		}
	}
}

func TestADiskThatIsHalfRefilledCountsAsLostAfterARestart(t *testing.T) {
	w, committed := halfRefilled(t)
	w.crash(w.nodes[1])
	w.wipe(w.nodes[0])
	w.start(w.nodes[1])
	w.wantNothingBeforeAVouch(t, committed)
}

func TestARefilledMemberIsNotReadyUntilItsDiskSaysSo(t *testing.T) {
	w, _ := halfRefilled(t)
	refilled := w.nodes[1]
	isReady := func() bool { return refilled.Status().Recovering == "" }
	for ticks := 0; !isReady(); ticks++ {
		if ticks > 400 {
			t.Fatalf("it was never refilled:%s", w.statuses())
		}
		for _, n := range w.up() {
			n.Tick()
			w.collect(n)
			w.runTask(n)
			w.runBackground(n)
			if n != refilled || !isReady() {
				w.finishWrite(n)
			}
		}
		packets := w.network
		w.network = nil
		for _, p := range packets {
			w.deliver(p, true)
		}
	}

	w.crash(refilled)
	w.wipe(w.nodes[0])
	w.start(refilled)
	w.run(400, everything)
	if w.leader() == nil {
		t.Fatalf("only one disk was lost since all were ready:%s", w.statuses())
	}
}
