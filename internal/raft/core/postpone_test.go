package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestPostponedSnapshotWaitsForThatMuchLogAndThenComes(t *testing.T) {
	// commandsUntilSnapshot counts on a group of one, which has no peer to wait for.
	commandsUntilSnapshot := func(postponement int64) int {
		w := newWorld(1, 1)
		w.run(100, everything)
		n := w.leader()
		n.PostponeSnapshot(w.furthest, postponement)
		for commands := 1; commands < 100_000; commands++ {
			w.propose(n)
			for n.write != nil || len(n.tasks) > 0 {
				w.finishWrite(n)
				w.runTask(n)
			}
			if len(n.background) > 0 {
				return commands
			}
		}
		t.Fatalf("no snapshot came after a postponement of %d bytes", postponement)
		return 0
	}
	usual := commandsUntilSnapshot(0)
	if got := commandsUntilSnapshot(1); got != usual {
		t.Errorf("a short postponement moved the snapshot from command %d to %d", usual, got)
	}
	if got := commandsUntilSnapshot(32 << 10); got < 8*usual {
		t.Errorf("a postponement of 16 intervals moved the snapshot only from command %d to %d", usual, got)
	}
}

// The commands of a rebase are much work, and almost no bytes.
func TestAHastenedSnapshotWaitsForNoMoreLog(t *testing.T) {
	w := newWorld(1, 1)
	w.run(100, everything)
	n := w.leader()
	n.PostponeSnapshot(w.furthest, 1<<30)
	for command := 0; command <= 500; command++ {
		if command == 500 {
			n.HastenSnapshot()
		}
		w.propose(n)
		for n.write != nil || len(n.tasks) > 0 {
			w.finishWrite(n)
			w.runTask(n)
		}
		if begun := len(n.background) > 0; begun != (command == 500) {
			t.Fatalf("after command %d a snapshot has begun: %v", command, begun)
		}
	}
}

// The transfer takes two intervals, and the leader saves its next snapshot before it has sent any of the log.
func TestALongTransferIsFollowedByTheLogAndNotByAnother(t *testing.T) { checkLongTransfer(t, 0, 30, 2) }

// The transfer takes a dozen intervals, and the follower three more to ask for the log.
func TestALargeSnapshotsTransferMayTakeAsLongAsTheLogTakesToOutgrowIt(t *testing.T) {
	checkLongTransfer(t, 1<<20, 180, 45)
}

// checkLongTransfer takes how many commands come during the transfer, and after it.
func checkLongTransfer(t *testing.T, snapshotBytes int64, during, after int) {
	w := ledByFirst(3)
	leader := w.nodes[0]
	leader.WeighSnapshot(snapshotBytes)
	behind := w.nodes[2]
	withoutIt := func(p packet) bool { return p.To != behind.id && p.From != behind.id }
	proceed := func(commands int) (held []packet) {
		for range commands {
			w.propose(leader)
			held = append(held, w.settle(withoutIt)...)
		}
		return held
	}
	leader.Unreachable(behind.id)
	proceed(200)
	var transfers []packet
	noSnapshot := func(p packet) bool { return p.Kind != wire.KindSnapshot }
	tick := func(times int) {
		for range times {
			leader.Tick()
			w.collect(leader)
			transfers = append(transfers, w.settle(noSnapshot)...)
		}
	}
	tick(50)
	if len(transfers) != 1 {
		t.Fatalf("the scene was not set: %d transfers have begun", len(transfers))
	}
	proceed(during)
	w.deliver(transfers[0], true)
	w.network = proceed(after)
	tick(50)
	if len(transfers) != 1 || behind.Status().Applied != w.furthest {
		t.Fatalf("after %d transfers, the follower has applied %d of %d", len(transfers), behind.Status().Applied, w.furthest)
	}
}
