package wallet

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/protocol"
)

// drawIn draws an order as a command does that reaches no node.
func drawIn(t *testing.T, dir string, onBase bool) protocol.Order {
	w := &Wallet{Store: Store{Dir: dir}, terms: &Terms{Height: 1000, HeardAt: time.Now()}}
	defer w.Close()
	order, err := w.drawOrders(t.Context(), outbox.Account{}, onBase, true, 1)
	if err != nil {
		t.Error(err)
		return 0
	}
	return *order
}

func TestCommandsThatRunAtOnceCountOnFromOneAnother(t *testing.T) {
	dir := t.TempDir()
	orders := make([]protocol.Order, 16)
	var all sync.WaitGroup
	for i := range orders {
		all.Go(func() { orders[i] = drawIn(t, dir, false) })
	}
	all.Wait()
	slices.Sort(orders)
	for i, order := range orders[1:] {
		if order != orders[i].Next() {
			t.Fatalf("commands that ran at once got %d", orders)
		}
	}
	drawIn(t, dir, true)
	if next := drawIn(t, dir, false); next != orders[15].Next() {
		t.Errorf("a transfer moved the rollup's run to %d", next)
	}
}

// N432.
func TestACopiedWalletSharesNoRun(t *testing.T) {
	dir := t.TempDir()
	drawIn(t, dir, false)
	backup := filepath.Join(t.TempDir(), "backup")
	wantCode(t, os.CopyFS(backup, os.DirFS(dir)), "")
	second := drawIn(t, dir, false)

	for _, name := range []string{"purchases.db", "stamp"} { // put back over the same files
		text, err := os.ReadFile(filepath.Join(backup, "outbox", name))
		wantCode(t, err, "")
		wantCode(t, os.WriteFile(filepath.Join(dir, "outbox", name), text, 0o600), "")
	}
	for _, copied := range []string{dir, backup} {
		if drawIn(t, copied, false) == second {
			t.Errorf("%s drew the same order", copied)
		}
	}
}
