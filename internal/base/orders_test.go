package base

import (
	"os"
	"slices"
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// try is from alice to bob.
func (n *network) try(kind protocol.Kind, nonce protocol.Nonce, amount protocol.Amount) *protocol.Request {
	r := &protocol.Request{Kind: kind, To: bob.Key(), Amount: amount, Nonce: nonce, Expiry: 1 << 40}
	r.Sign(n.genesis.Chain, alice)
	return r
}

func TestWhatBecameOfATryOutlivesTheReceiptsThatSaySo(t *testing.T) {
	n := startStill(t, 1, smallLog)
	n.reach(n.mine(n.appointment(operator, 1, successor))[0].Height + protocol.FinalityDepth)
	unpaid := protocol.NewOrder(1, 7)
	paid := unpaid.Next()
	declined := *n.try(protocol.KindPay, unpaid.Try(1), funds+1)
	n.mine(n.batchBy(successor, declined, declined, *n.try(protocol.KindPay, paid.Try(0), 5), *n.try(protocol.KindPay, paid.Try(1), 5)))
	n.reach(n.tip().Height + protocol.FinalityDepth)

	for nonce, want := range map[protocol.Nonce]protocol.Code{
		unpaid.Try(0): protocol.Declined, unpaid.Try(1): protocol.Declined, paid.Try(2): protocol.NonceUsed,
	} {
		n.expectRefusal("forcing a try that is used", n.base, n.try(protocol.KindPay, nonce, funds+1).Encode(n.genesis.Chain), want)
	}
	if nonces := must(n.base.Nonces(n.ctx, alice.Key()))(t); nonces.Unused(unpaid.Try(1)) || !nonces.Unused(unpaid.Try(2)) || nonces.Unused(paid.Try(31)) {
		t.Errorf("the windows are %+v", nonces)
	}
	n.mine(n.try(protocol.KindPay, unpaid.Try(2), 1).Encode(n.genesis.Chain))

	// With no peer and no log, the node must execute its archive from the genesis, and find there when orders began.
	n.outgrowLog()
	n.stop(0)
	for _, file := range n.files(0, "*receipts*") {
		n.check(os.Remove(file))
	}
	n.start(0)
	n.eventually("the receipts are made again", func() bool { return n.describe(0) != nil && n.describe(0).NotReady == "" })
	var failures []protocol.Code
	for _, receipt := range must(n.base.Receipts(n.ctx, 0, 1, 2, 3))(t) {
		failures = append(failures, receipt.Failure)
	}
	if !slices.Equal(failures, []protocol.Code{protocol.InsufficientFunds, protocol.Declined, "", protocol.NonceUsed}) {
		t.Errorf("the tries ended in %q", failures)
	}
}

func TestATransferClosesItsOrderAndKeepsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	n := startChain(t, ownedGenesis(t), 1, 0)
	for _, order := range []protocol.Order{protocol.NewOrder(1, 7), protocol.NewPlainOrder(1, 7)} {
		expectClosed := func(wantAtTip, wantForGood bool) {
			t.Helper()
			atTip, forGood, err := n.base.OrderClosed(n.ctx, alice.Key(), order)
			if err != nil || atTip != wantAtTip || forGood != wantForGood {
				t.Fatalf("order %v: closed is %t, and for good %t: %v", order, atTip, forGood, err)
			}
		}
		expectClosed(false, false)
		transfer := n.try(protocol.KindTransfer, order.Try(0), 5).Encode(n.genesis.Chain)
		at := n.mine(transfer)[0].Height
		n.reach(at + protocol.MaxReorgDepth - 1)
		expectClosed(true, false)
		n.reach(at + protocol.MaxReorgDepth)
		expectClosed(true, true)

		n.reach(at + protocol.FinalityDepth) // only the index knows it now
		if again := n.base.Submit(n.ctx, transfer)[0]; again.Err != nil || again.Height != at {
			t.Errorf("sent again, the transfer of block %d gets %+v", at, again)
		}
		n.expectRefusal("another try", n.base, n.try(protocol.KindTransfer, order.Try(1), 6).Encode(n.genesis.Chain), protocol.NonceUsed)
	}
	_, err := n.stub(0).GetBaseAccounts(n.ctx, &kestrelv1.GetBaseAccountsRequest{Order: "ord1"})
	expectCode(t, "half an order", err, protocol.BadOrder)
}
