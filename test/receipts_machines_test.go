package test

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
)

// The base machines are replaced one at a time, and each time we wait for all that the runbook
// names. Each node must have fetched the receipts of the blocks that its snapshot skipped, or in
// the end none has them, and a payment that was final is never shown as final again.
func TestAFinalPaymentStaysFinalWhenEveryBaseMachineIsReplaced(t *testing.T) {
	w := newWorld(t, devnet.Config{SnapshotAfterBytes: frequentSnapshots})
	s := w.shell()
	load := w.startTraffic()
	paid := s.run("pay dave erin 2.75 --wait=final")
	s.check(paid.State == "final", paid)
	for number := range 3 {
		name := fmt.Sprint("base:", number)
		w.waitBlocks(100) // so that the log no longer reaches back to the payment
		w.do("wipe", name)
		w.do("start", name)
		w.untilReady(name)
		w.wantWholeArchive(name)
	}
	load.finish()
	if status, now := s.try("status %s", paid.ID); status != 0 || now.State != "final" {
		t.Errorf("P8: the payment was final, and now `kestrel status` ends with %d and says %q", status, now.State)
	}
}
