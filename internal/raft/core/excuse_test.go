package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

// After a power cut the old leader's disk has one entry more than the others, which was never
// committed. It answers their polls, and then dies for good. They have joined by then, so Excuse
// does nothing and reports no error, and their re-polls wait for the dead member for ever.
func TestExcusingADeadMemberEndsARepoll(t *testing.T) {
	knownbug.Open(t, "D4")
	w := ledByFirst(3)
	w.propose(w.nodes[0])
	w.settle(everything)
	w.propose(w.nodes[0])
	w.settle(among(1))
	for _, n := range w.nodes {
		w.crash(n)
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(8, onlyPolls)
	w.crash(w.nodes[0])

	for range 5 { // as `kestrel members replace` is run again and again
		for _, n := range w.up() {
			must(n.Excuse(1))
			w.collect(n)
		}
		w.run(400, everything)
	}
	if w.leader() == nil {
		t.Fatalf("two sound members of three, which have excused the third, have no leader:%s", w.statuses())
	}
}
