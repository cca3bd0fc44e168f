package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

func TestAFounderThatCrashesBeforeItsFirstWriteFoundsAgain(t *testing.T) {
	w := newWorld(0, 3)
	w.formWhenAllEmpty = true
	for _, n := range w.nodes {
		w.wipe(n)
	}
	founder := w.nodes[0]
	for range 200 { // its disk never finishes
		for ; len(w.network) > 0; w.network = w.network[1:] {
			w.deliver(w.network[0], true)
		}
		for _, n := range w.nodes {
			n.Tick()
			w.collect(n)
		}
	}
	if founder.write == nil || len(founder.tasks) > 0 {
		t.Fatalf("member 1 should be writing the first entry, and not applying it yet:%s", w.statuses())
	}
	founder.write = nil
	w.crash(founder)
	w.start(founder)
	w.run(200, everything)
	if w.leader() == nil {
		t.Fatalf("the group never forms:%s", w.statuses())
	}
}

func TestAGroupFormsThoughItsFounderLosesItsDisk(t *testing.T) {
	w := newWorld(0, 3)
	w.formWhenAllEmpty = true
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
