package test

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Anyone can copy a payment out of a batch, and try to force it when a reorg gives him the chance.
// The queue does not take it. The payment itself took effect, and is final.
func TestAStrangersCopyDoesNotMakeAPaidFareLookUnpaid(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = 2 * testBlockTime
	w := newWorld(t, devnet.Config{Genesis: genesis})
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 2_75)
	w.tap(fare)
	w.until("the fare to be posted", func() bool {
		status, err := w.follower.Status(w.ctx, fare.id)
		return err == nil && status.Receipts[0].Stage == kestrelv1.Stage_STAGE_POSTED
	})
	w.reorg(client.Reorg{Depth: 1, Inject: [][]byte{fare.bytes}})
	_, err := w.base.FindRequest(w.ctx, fare.id)
	w.wantCode("the copy in the queue", err, protocol.NotFound)
	w.final(fare)
	w.wantFinal(w.metro, startRollup+2_75)

	report := func(what string, s shell, flags string) {
		exitStatus, got := s.try("status %v %s", fare.id, flags)
		if got.Failure != "" || got.Error.Code == protocol.NonceUsed {
			t.Errorf("%s: the payee has the money, and status says: state %q, failure %q, source %q, exit status %d, %q",
				what, got.State, got.Failure, got.Source, exitStatus, got.Error.Detail)
		}
	}
	report("with the whole cluster", w.shell(), "")
	report("with only base nodes", w.laptop(), "--base "+strings.Join(w.net.File().BaseAPIs(), ","))
	w.do("kill", "follower")
	report("with the followers down", w.shell(), "")
}
