package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestAFloorThatWasOnlyOnOneLostDiskSinks(t *testing.T) {
	w := ledByFirst(3)
	committed := w.propose(w.nodes[0])
	w.settle(everything)
	w.propose(w.nodes[0])
	w.settle(among(1)) // this one reaches no other disk
	w.crash(w.nodes[1])
	w.start(w.nodes[1])
	w.settle(onlyPolls)
	w.wipe(w.nodes[0])
	w.run(200, everything)
	if w.leader() == nil || w.nodes[0].Status().Applied <= w.applied[committed] {
		t.Fatalf("the loss of one disk has stopped the group:%s", w.statuses())
	}
}

func TestAReviewKeepsAFloorThatADiskReaches(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	reviews := 0
	w.settle(onlyPolls)
	w.run(200, func(p packet) bool {
		if p.Kind == wire.KindAnswer && p.From == 1 {
			reviews++
		}
		return onlyPolls(p) || among(2, 3)(p)
	})
	if reviews == 0 || w.leader() != nil {
		t.Fatalf("after %d reviews:%s", reviews, w.statuses())
	}
}
