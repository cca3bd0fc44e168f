package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

// Members 1 and 2 commit a command, and then the removal of member 1, while member 3 is behind.
// Member 2 comes back from a backup, the only bad disk. Member 1 tells it both of the log that it
// lacks and that member 1 no longer counts. So its re-poll asks only member 3, and forgets that log.
func TestRemovingAMemberOfThreeAndOneOldDiskLoseNothing(t *testing.T) {
	knownbug.Open(t, "A10")
	w := ledByFirst(3)
	first := w.nodes[0]
	second := w.nodes[1]
	backup := second.disk.Synced()
	committed := w.propose(first)
	w.settle(among(1, 2))
	first.ProposeMembers(first.Membership(), w.members[1:], func(any, error) {})
	w.collect(first)
	w.settle(among(1, 2))
	if w.applied[committed] == 0 || len(first.Status().Members) != 2 {
		t.Fatalf("the history did not begin as it should:%s", w.statuses())
	}

	w.crash(second)
	second.disk = backup
	w.start(second)
	w.settle(onlyPolls)
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%q was committed as entry %d, and now %v:%s", committed, w.applied[committed], failure, w.statuses())
		}
	}()
	w.run(400, among(2, 3))
}
