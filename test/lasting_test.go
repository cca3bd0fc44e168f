package test

import (
	"encoding/base64"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestNobodyIsToldOfARefusalThatMayNotLast(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = protocol.DefaultBlockTime // so that no story outlasts a reorg's reach
	root := newWorld(t, devnet.Config{Genesis: genesis}).shell()

	t.Run("a transfer that has just expired", func(t *testing.T) {
		s := root.within(t)
		s.run("mine 45 --dir %s", s.net.File().Dir())
		transfer := s.sign(protocol.KindTransfer, s.alice, s.bob, 1, func(r *protocol.Request) { r.Expiry = s.tip().Height - 1 })
		status, got := s.try("send %s --timeout 2s --dir %s", base64.StdEncoding.EncodeToString(transfer.bytes), s.net.File().Dir())
		s.reorg(client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansRemine, Inject: [][]byte{transfer.bytes}})
		_, err := s.base.FindRequest(s.ctx, transfer.id)
		s.must(err)
		s.check(status == 4, got)
	})
}
