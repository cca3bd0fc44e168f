package base

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	coldKey   = protocol.NewSigner([32]byte{5})
	successor = protocol.NewSigner([32]byte{6})
)

func ownedGenesis(t testing.TB) *account.Genesis {
	g := testGenesis(t, time.Hour).Genesis
	g.Owner = coldKey.Key()
	return index(t, g)
}

// appointment leaves the cold key as the owner.
func (n *network) appointment(by protocol.Signer, epoch uint64, sequencer protocol.Signer) []byte {
	return protocol.NewAppointment(n.genesis.Chain, by, epoch, sequencer.Key(), coldKey.Key()).Encoded
}

// batchBy returns a batch for the next block, with payments from alice to bob after all that may be processed.
func (n *network) batchBy(sequencer protocol.Signer, payments ...protocol.Request) []byte {
	tip := n.tip()
	clock := n.genesis.Params.Eligible(tip.Height + 1)
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(clock)))
	for _, r := range payments {
		builder.Add(&protocol.Op{Kind: r.Kind, To: 1, Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Signature: r.Signature})
	}
	return builder.Seal(n.genesis.Chain, sequencer, tip.Inbox.Batch, must(n.base.Header(n.ctx, clock))(n).Queue).Encoded
}

func (n *network) expectRefusal(what string, base *client.Base, tx []byte, want protocol.Code) {
	n.Helper()
	expectCode(n, what, base.Post(n.ctx, tx)[0].Err, want)
}

func (n *network) expectEpochs(atTip, final uint64) {
	n.Helper()
	if state := must(n.base.State(n.ctx))(n); state.Mandate.Epoch != atTip || state.FinalMandate.Epoch != final {
		n.Fatalf("at block %d the epoch is %d, and the final one %d; want %d and %d", state.Tip.Height, state.Mandate.Epoch, state.FinalMandate.Epoch, atTip, final)
	}
}

// ordersFromQueue returns what the queue's stream says once it is through the fixed block.
func (n *network) ordersFromQueue() (from protocol.Height) {
	fixed := n.tip().Height.Minus(protocol.MaxReorgDepth)
	through := errors.New("through")
	err := n.base.SubscribeQueuePages(n.ctx, 1, 0, func(page client.QueuePage) error {
		from = page.OrdersFrom
		if page.Through < fixed {
			return nil
		}
		return through
	})
	if !errors.Is(err, through) {
		n.Fatal(err)
	}
	return from
}

func TestOnlyTheAdministratorBeginsEpoch1(t *testing.T) {
	n := startStill(t, 3, 0)
	first := n.appointment(operator, 1, successor)
	inject := client.Reorg{Depth: 1, Inject: [][]byte{first}}
	n.reach(2)
	for i := range n.apis { // so also by a node that would forward it
		for _, thief := range []*client.Base{n.only(i), n.client(n.apis[i:i+1], client.WithToken("a guess"))} {
			results := thief.Post(n.ctx, n.transfer(1), first)
			n.check(results[0].Err)
			expectCode(t, "without the token", results[1].Err, protocol.Forbidden)
			_, err := thief.Reorg(n.ctx, inject)
			expectCode(t, "injected without the token", err, protocol.Forbidden)
		}
	}
	n.expectRefusal("signed by another key", n.base, n.appointment(stranger, 1, stranger), protocol.BadSignature)
	n.expectRefusal("skipping the epoch that needs the token", n.only(0), n.appointment(operator, 2, stranger), protocol.WrongEpoch)
	n.reach(4)
	n.expectEpochs(0, 0)
	if n.logHolds(n.leader(), first) {
		t.Fatal("an appointment that was refused is in the log")
	}

	n.mine(first)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 1, Orphans: client.OrphansDrop}))(t)
	n.expectRefusal("once a reorg has undone the first", n.only(0), n.appointment(operator, 1, stranger), protocol.Forbidden)
	must(n.base.Reorg(n.ctx, inject))(t)
	n.expectEpochs(1, 0)

	n.expectRefusal("epoch 2 by the genesis key", n.base, n.appointment(operator, 2, stranger), protocol.BadSignature)
	n.check(n.only(0).Post(n.ctx, n.appointment(coldKey, 2, operator))[0].Err)
	n.reach(n.tip().Height + 1)
	n.expectEpochs(2, 0)
}

func TestAnAppointmentIsToldOfOnlyOnceNoReorgCanUndoIt(t *testing.T) {
	n := startStill(t, 1, 0)
	first := n.appointment(operator, 1, successor)
	n.mine(first)
	n.reach(protocol.MaxReorgDepth)
	if from := n.ordersFromQueue(); from != protocol.Never {
		t.Fatalf("within a reorg's reach, the queue has orders from %d", from)
	}
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop}))(t)
	n.expectEpochs(0, 0)

	at := n.mine(first)[0].Height
	n.mine(n.appointment(coldKey, 2, operator))
	n.reach(at + protocol.MaxReorgDepth)
	if from := n.ordersFromQueue(); at != protocol.MaxReorgDepth+1 || from != at+1 {
		t.Fatalf("the appointment is in block %d, and the queue has orders from %d", at, from)
	}
	for final := range uint64(3) {
		n.reach(at + protocol.FinalityDepth - 1 + protocol.Height(final))
		n.expectEpochs(2, final)
	}
	if again := n.base.Submit(n.ctx, first)[0]; again.Err != nil || again.Height != at {
		t.Errorf("sent again, the appointment of block %d gets %+v", at, again)
	}
}

func TestABatchNeedsTheMandateOfItsForkAndBlock(t *testing.T) {
	t.Parallel()
	n := startChain(t, ownedGenesis(t), 3, 0)
	n.expectRefusal("before its appointment", n.base, n.batchBy(successor), protocol.BadSignature)
	behind := (n.leader() + 1) % 3
	n.base = n.client(n.apis[n.leader():][:1], client.WithToken(adminToken))
	n.reach(1)
	n.isolate(behind, true)
	last := n.batchBy(operator)
	at := n.mine(last, n.appointment(coldKey, 2, successor))[0].Height

	next := n.batchBy(successor)
	_, err := n.stub(behind).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: [][]byte{next}})
	expectCode(t, "at a node that has not heard of the appointment", err, protocol.Unavailable)
	n.isolate(behind, false)
	n.expectRefusal("by the key that was replaced", n.base, n.batchBy(operator), protocol.BadSignature)
	if again := n.base.Submit(n.ctx, last)[0]; again.Err != nil || again.Height != at {
		t.Errorf("sent again, the old key's last batch gets %+v", again)
	}
	n.mine(next)

	forget := must(protocol.DecodeTx(n.genesis.Chain, n.appointment(coldKey, 2, successor)))(t).ID
	reorg := must(n.base.Reorg(n.ctx, client.Reorg{Depth: 2, Forget: []protocol.Hash{forget}}))(t)
	if number := reorg.NewTip.Inbox.Batch.Number; number != 1 {
		t.Errorf("the fork without the appointment has %d batches, and the first key signed 1", number)
	}
	n.expectRefusal("after a reorg of its appointment", n.base, next, protocol.BadSignature)
	n.mine(n.batchBy(operator))
}
