package core_test

import "testing"

// N1585. What the machine has yet to write may lie in files that only its last snapshot names.
func TestNothingIsPrunedWhileASnapshotIsBeingSaved(t *testing.T) {
	w := newWorld(1, 3)
	w.run(100, everything)
	leader := w.leader()
	slow := w.nodes[int(leader.id)%3]
	var saving func()
	for saving == nil {
		w.propose(leader)
		for range 10 {
			for _, n := range w.up() {
				w.finishWrite(n)
				isSnapshot := len(n.tasks) > 0 && n.tasks[0].Snapshot != nil
				w.runTask(n)
				if n == slow && isSnapshot {
					saving = n.background[len(n.background)-1]
					n.background = n.background[:len(n.background)-1]
				}
				w.runBackground(n)
			}
			packets := w.network
			w.network = nil
			for _, p := range packets {
				w.deliver(p, true)
			}
		}
	}
	prunes := slow.prunes
	for range 1000 { // so far that it must be sent the leader's snapshot
		w.propose(leader)
		w.run(1, func(p packet) bool { return p.To != slow.id && p.sender != slow.Core })
	}
	w.run(100, everything)
	if slow.Status().Applied != leader.Status().Applied || slow.prunes != prunes {
		t.Errorf("it has applied %d of %d entries, and pruned %d times", slow.Status().Applied, leader.Status().Applied, slow.prunes-prunes)
	}
	saving()
	w.collect(slow)
	if slow.prunes == prunes {
		t.Error("it has not pruned once that is saved")
	}
}
