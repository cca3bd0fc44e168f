package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestAMemberThatCrashesBeforeItsFirstWriteBootstrapsAgain(t *testing.T) {
	w := newWorld(0, 3)
	w.bootstrapWhenAllEmpty = true
	for _, n := range w.nodes {
		w.wipe(n)
	}
	first := w.nodes[0]
	for range 200 { // its disk never finishes
		for ; len(w.network) > 0; w.network = w.network[1:] {
			w.deliver(w.network[0], true)
		}
		for _, n := range w.nodes {
			n.Tick()
			w.collect(n)
		}
	}
	if first.write == nil || len(first.tasks) > 0 {
		t.Fatalf("member 1 should be writing the first entry, and not applying it yet:%s", w.statuses())
	}
	first.write = nil
	w.crash(first)
	w.start(first)
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatalf("the group never forms:%s", w.statuses())
	}
}

func TestAGroupIsBootstrappedThoughItsFirstMemberLosesItsDisk(t *testing.T) {
	w := newWorld(0, 3)
	w.bootstrapWhenAllEmpty = true
	for _, n := range w.nodes {
		w.wipe(n)
	}
	w.run(50, onlyPolls)
	w.wipe(w.nodes[0])
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatalf("the group never forms:%s", w.statuses())
	}
}

func TestAFirstEntryWhoseBatchWasTornStillNamesTheMembers(t *testing.T) {
	w := newWorld(0, 3)
	for _, n := range w.nodes {
		w.crash(n)
		n.disk = &disktest.Disk{}
		_, err := n.open().Write(&wire.Batch{Entries: wire.BootstrapBatch(1, w.members).Entries})
		must(err)
		w.start(n)
	}
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatalf("the group never forms:%s", w.statuses())
	}
}
