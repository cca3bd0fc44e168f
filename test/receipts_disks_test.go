package test

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The base nodes' disks are replaced one at a time, as docs/runbook.md says. Every block is
// still there, so a payment that was final before must still be final.
func TestAFinalPaymentStaysFinalWhenEachBaseDiskIsReplaced(t *testing.T) {
	w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	w.tap(payment)
	w.final(payment)
	if status := w.shell().run("status %v", payment.id); status.State != "final" {
		t.Fatalf("before any fault it is %s", status.State)
	}

	names := []string{"base:0", "base:1", "base:2"}
	snapshots := map[string]string{}
	for _, name := range names {
		for replaced := 0; replaced < 3; { // until its log no longer reaches back to the payment
			w.tap(w.sign(protocol.KindPay, w.bob, w.carol, 1))
			if newest := w.newestFile(name, "raft-snapshot-*"); newest != snapshots[name] {
				snapshots[name] = newest
				replaced++
			}
		}
	}
	for _, name := range names {
		w.do("wipe", name)
		w.do("start", name)
		w.untilReady(name)
		w.wantWholeArchive(name)
	}

	var status answer
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		_, status = w.shell().try("status %v", payment.id)
		if status.State == "final" {
			return
		}
	}
	t.Errorf("with every node ready and every block there, the final payment is %q, at the tier %q: %s", status.State, status.Tier, status.Next)
}
