package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1480. Gateways and offices search these blocks when no follower can tell.
func TestASearchOfBlocksReachesAPaymentThatRanLongAfterItsExpiry(t *testing.T) {
	s := newWorld(t, oneNodeOfEach(), "base").laptop()
	payment := s.signAndOutlive()
	ran := s.settleBatchOf(s.opOf(payment))
	s.mineUpTo(s.tip().Height + 10)
	span, err := fate.FinalBlocks{Base: s.base}.Span(s.ctx, fate.Request{ID: payment.ID(s.chain), Signed: &payment})
	s.must(err)
	s.check(span.Through == ran, span)
}

// N1484.
func TestASearchOfBlocksFindsAPaymentBehindPrunedEntries(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Deadline = 10_000 // so that no last call gets ahead of the batch
	s := newWorld(t, config, "base").laptop()
	first := s.post(s.sign(protocol.KindPay, s.bob, s.carol, 1).bytes)
	second := s.post(s.sign(protocol.KindPay, s.bob, s.carol, 1).bytes)
	s.mineUpTo(second + protocol.FinalityDepth)
	payment := s.sign(protocol.KindPay, s.alice, s.metro, 2_00)
	ran := s.settleBatchOf(&protocol.Op{Kind: protocol.KindAdvance, Clock: first}, s.opOf(payment.Request))
	pruned := client.NewBase([]string{s.liar(s.api("base:0"), lies{kestrelv1.BaseServiceGetQueueProcedure: refuses(protocol.Pruned)})})
	defer pruned.Close()
	found, err := fate.FinalBlocks{Base: pruned}.Find(s.ctx, ran, []fate.Request{{ID: payment.id, Signed: &payment.Request}})
	s.must(err)
	s.check(len(found) == 1 && found[0].ID == payment.id && found[0].Position == 1, found)
}

// signAndOutlive has the wallet hand out a payment, and goes on until a deadline and finality have passed since its expiry.
func (s shell) signAndOutlive() protocol.Request {
	printed := s.run("force pay alice metro 2 --sign-only --expiry %d %s", s.tip().Height+10, s.baseNodesFlag())
	payment, err := protocol.DecodeRequest(s.chain, printed.Request)
	s.must(err)
	s.mineUpTo(payment.Expiry + protocol.MinDeadline + protocol.FinalityDepth + 1)
	return payment
}

// settleBatchOf stands in for an operator that returns to an idle queue. Its batch runs some operations, and
// then brings the clock up to date. It returns the batch's block, once that is final.
func (w *world) settleBatchOf(ops ...*protocol.Op) protocol.Height {
	sequencer, err := w.net.File().SequencerSigner()
	w.must(err)
	batch := protocol.NewBatchBuilder(0)
	for _, op := range ops {
		batch.Add(op)
	}
	tip := w.tip()
	batch.Add(&protocol.Op{Kind: protocol.KindAdvance, Clock: tip.Height - protocol.FinalityDepth})
	posted := w.post(batch.Seal(w.chain, sequencer, tip.Inbox.Batch, tip.Queue).Encoded)
	w.mineUpTo(posted + protocol.FinalityDepth)
	return posted
}

func (w *world) opOf(p protocol.Request) *protocol.Op {
	from, _ := w.rollupAccountOf(p.From)
	to, _ := w.rollupAccountOf(p.To)
	return &protocol.Op{Kind: p.Kind, From: from, To: to, Amount: p.Amount, Nonce: p.Nonce, Expiry: p.Expiry, Signature: p.Signature}
}

func (w *world) rollupAccountOf(key protocol.Key) (protocol.AccountIndex, protocol.Amount) {
	account, err := w.base.RollupAccount(w.ctx, key)
	w.must(err)
	return protocol.AccountIndex(account.Proof.Index), account.Leaf.Balance
}

func (w *world) mineUpTo(height protocol.Height) {
	for tip := w.tip().Height; tip < height; tip = w.tip().Height {
		_, err := w.base.MineRun(w.ctx, tip+1, height)
		w.must(err)
	}
}
