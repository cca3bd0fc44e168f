package test

import (
	"context"
	"encoding/base64"
	"testing"
	"time"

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

	t.Run("a payment that is queued behind its top-up", func(t *testing.T) {
		s := root.within(t)
		s.must(s.base.Submit(s.ctx, s.sign(protocol.KindDeposit, s.carol, s.carol, 1).bytes)[0].Err)
		payment := s.sign(protocol.KindPay, s.carol, s.bob, startRollup+1, func(r *protocol.Request) { r.Nonce = 0 })
		s.must(s.base.Submit(s.ctx, payment.bytes)[0].Err)
		s.waitBlocks(2)
		briefly, cancel := context.WithTimeout(s.ctx, 2*time.Second)
		defer cancel()
		_, err := s.gate.Tap(briefly, payment.bytes)
		s.check(protocol.CodeOf(err) == protocol.OutcomeUnknown, err)
	})

	t.Run("a try that only the queue can pay", func(t *testing.T) {
		s := root.within(t)
		held := s.payLiar("pay bob metro 1")
		held.first <- protocol.ErrWithheld
		first, err := protocol.DecodeRequest(s.chain, held.bytes)
		s.must(err)
		for {
			select {
			case tap := <-held.again:
				next, err := protocol.DecodeRequest(s.chain, tap.bytes)
				s.must(err)
				if next == first {
					tap.answer <- protocol.ErrWithheld
					continue
				}
				tap.answer <- nil
				s.check(next.Nonce == first.Nonce+1, next)
				held.wantStatus(0)
				return
			case <-time.After(time.Minute):
				t.Fatal("the wallet signs no other try")
			}
		}
	})
}
