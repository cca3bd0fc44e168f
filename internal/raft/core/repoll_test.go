package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestAMinimumThatWasOnlyOnOneLostDiskFalls(t *testing.T) {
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

func TestARepollKeepsAMinimumThatADiskReaches(t *testing.T) {
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(among(1, 2))
	w.wipe(w.nodes[1])
	repolls := 0
	w.settle(onlyPolls)
	w.run(200, func(p packet) bool {
		if p.Kind == wire.KindAnswer && p.From == 1 {
			repolls++
		}
		return onlyPolls(p) || among(2, 3)(p)
	})
	if repolls == 0 || w.leader() != nil {
		t.Fatalf("after %d re-polls:%s", repolls, w.statuses())
	}
}
