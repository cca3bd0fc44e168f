package base

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/disk"
)

func TestABackupHasTheReceiptsThatWereFetchedBetweenItsPasses(t *testing.T) {
	c := copier{ctx: t.Context(), from: t.TempDir(), to: t.TempDir(), copied: map[string]fileState{}}
	table := must(receipts.Open(disk.Dir(c.from), store.ReceiptsFile))(t)
	defer table.Close()
	for _, number := range []uint64{1, 0} {
		must(0, table.Put(number, []receipts.Record{{BatchHeight: 1}}))(t)
		must(0, table.Sync())(t)
		must(0, c.copySets(storeFiles...))(t)
	}
	must(0, c.completeReceipts())(t)
	restored := must(receipts.Open(disk.Dir(c.to), store.ReceiptsFile))(t)
	defer restored.Close()
	gaps := restored.Gaps()
	if _, found := restored.Get(0); !found || len(gaps) > 0 {
		t.Errorf("the backup lacks a receipt, and its gaps are %v", gaps)
	}
}
