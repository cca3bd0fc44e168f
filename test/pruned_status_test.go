package test

import (
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1251.
func TestWhatBaseNodesHavePrunedIsNeitherRefusedNorWorthAskingAgain(t *testing.T) {
	s := newWorld(t, oneNodeOfEach()).shell()
	transfer := s.run("transfer alice bob 1")
	payment := s.run("pay alice bob 1 --wait=final")
	pruned := s.liar(s.api("base:0"), lies{
		kestrelv1.BaseServiceGetReceiptsProcedure: refuses(protocol.Pruned),
		kestrelv1.BaseServiceGetBlockProcedure:    refuses(protocol.Pruned),
	})
	for _, id := range []string{transfer.ID, payment.ID} {
		s.fails(4, protocol.OutcomeUnknown, "status %s --wait=final --base %s", id, pruned)
	}
	s.fails(4, protocol.OutcomeUnknown, "refund %s --base %s --dir %s", payment.ID, pruned, s.net.File().Dir())
}
