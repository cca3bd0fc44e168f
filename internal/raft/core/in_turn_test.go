package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// Members 1, 2 and 3 of five commit a command. Member 3 comes back from a backup, and its poll is slow. Each of the
// other two answers it just after coming back from its own, and has the command again before the next loses it.
// So no more than two disks are bad at any instant, and no answer shows the command.
func TestThreeDisksOfFiveLostInTurnDuringOnePollLoseNothing(t *testing.T) {
	w := ledByFirst(5)
	slow := w.nodes[2]
	answers := func(from wire.ID) {
		w.run(4, func(p packet) bool {
			return among(from, slow.id)(p) && (p.Kind == wire.KindPoll) == (p.From == slow.id)
		})
	}
	var backups []*disktest.Disk
	for _, n := range w.nodes {
		backups = append(backups, n.disk.Synced())
	}
	restore := func(n *node) {
		w.crash(n)
		n.disk = backups[n.id-1].Synced()
		w.start(n)
	}
	committed := w.propose(w.nodes[0])
	w.settle(among(1, 2, 3))
	restore(slow)
	for _, id := range []wire.ID{4, 5} {
		answers(id)
	}
	for turn := range 4 { // in each of the poll's two rounds
		n := w.nodes[1-turn%2]
		restore(n)
		answers(n.id)
		// Member 3 only answers polls. Members 4 and 5 vote, and are sent no entries.
		w.run(200, func(p packet) bool {
			if p.From == slow.id || p.To == slow.id {
				return onlyPolls(p) && (p.Kind == wire.KindPoll) == (p.To == slow.id)
			}
			return p.To < slow.id || len(p.Entries) == 0
		})
		if n.Status().Recovering != "" {
			t.Fatalf("member %d should have caught up:%s", n.id, w.statuses())
		}
		answers(4)
		answers(5)
	}

	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, among(3, 4, 5))
	w.run(400, everything)
	if w.leader() == nil || slow.Status().Applied != w.furthest {
		t.Fatalf("the group should go on:%s", w.statuses())
	}
}
