package test

import (
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N432. Blocks are slow, so that both sign at one height.
func TestAWalletAndItsCopyAreNotBothToldThatOnePaymentIsTheirs(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.BlockTime = time.Hour
	w := newWorld(t, config)
	dirs := []string{t.TempDir(), t.TempDir()}
	original := w.shell().with("KESTREL_WALLET=" + dirs[0])
	w.shell().run("pay alice bob %v", startRollup)
	original.fails(1, protocol.InsufficientFunds, "pay alice metro 2")
	w.must(os.CopyFS(dirs[1], os.DirFS(dirs[0])))
	w.shell().run("pay bob alice 10")

	original.run("pay alice metro 2")
	status, last := w.shell().with("KESTREL_WALLET=" + dirs[1]).try("pay alice metro 2")
	original.check(status == 1, last)
	w.wantConfirmed(w.alice, 8_00)
}
