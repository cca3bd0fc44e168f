package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N175. After lost disks the leader confirms nothing for 41 blocks.
func TestStatusIsNotHealthyWhileTheSequencerWaitsForLostBatches(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = 500 * time.Millisecond
	w := newWorld(t, devnet.Config{Genesis: genesis})
	w.tap(w.sign(protocol.KindPay, w.alice, w.metro, 1))
	w.until("a posted batch", func() bool { return w.tip().Inbox.Batch.Number > 0 })
	w.do("kill", deploy.Sequencer)
	w.do("wipe", deploy.Sequencer)
	w.do("start", deploy.Sequencer)
	w.until("status to say healthy", func() bool {
		command := w.shell().command("status --check")
		command.Stderr = nil
		return command.Run() == nil
	})
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	_, err := w.gate.Tap(ctx, w.sign(protocol.KindPay, w.alice, w.metro, 2).bytes)
	if errors.Is(err, protocol.Unavailable) {
		t.Fatalf("status says healthy, and for 5 s a tap gets: %v", err)
	}
	w.must(err)
}
