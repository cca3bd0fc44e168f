package base

import (
	"context"
	"errors"
	"iter"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

// One story, from a chain of version 4: the upgrade, a batch that a fallback overtakes, and all that a node then serves of it.
func TestANodeUpgradesToVersion5AndServesALateBatch(t *testing.T) {
	t.Parallel()
	g := basefixture.Genesis(t, time.Hour).Genesis
	g.Owner = basefixture.Owner.Key()
	g.Params.Deadline = protocol.MinDeadline
	n := startChain(t, basefixture.Index(t, g), 1, smallLog)
	chain := n.genesis.Chain
	order := protocol.NewOrder(1, 7)

	forced := protocol.Request{Kind: protocol.KindBurn, Forced: true, To: alice.Key(), Nonce: order.Try(1), Expiry: 1 << 40}
	forced.Sign(chain, alice)
	n.expectRefusal("a forced kind before the upgrade", n.base, forced.Encode(chain), protocol.WrongKind)
	funding := protocol.Request{Kind: protocol.KindDeposit, To: protocol.FloatKey, Amount: 50, Expiry: 1 << 40}
	funding.Sign(chain, bob)
	upgrade := protocol.NewUpgrade(chain, basefixture.Owner, 2, operator.Key(), basefixture.Owner.Key())
	from := n.mine(funding.Encode(chain), upgrade.Encoded)[1].Height + 1
	n.expectRefusal("a tap in the queue", n.base, n.try(protocol.KindPay, order.Try(0), 1).Encode(chain), protocol.WrongKind)
	queue := n.tip().Queue
	n.reach(from + protocol.FinalityDepth)
	if state := must(n.base.State(n.ctx))(t); state.FinalMandate.Version5From != from {
		t.Errorf("the final mandate is %+v", state.FinalMandate)
	}
	told := errors.New("told")
	err := n.base.SubscribeQueuePages(n.ctx, 1, 0, func(page client.QueuePage) error {
		if page.Version5From == from {
			return told
		}
		return nil
	})
	if !errors.Is(err, told) {
		t.Fatal(err)
	}

	fare := n.try(protocol.KindPay, order.Next().Try(0), 30)
	covered := fare.Op()
	covered.To = 1
	covered.Mode = protocol.Covered
	refused := protocol.Request{Kind: protocol.KindPay, To: basefixture.Stranger.Key(), Amount: 1, Nonce: order.Next().Next().Try(0), Expiry: 1 << 40}
	refused.Sign(chain, alice)
	void := refused.Op()
	void.Void(protocol.UnknownPayee, refused.To)
	draw := protocol.Op{Kind: protocol.KindPay, Mode: protocol.Draw, From: 2, To: 1, Amount: 20, Expiry: 1 << 40}
	builder := protocol.NewBatchBuilder(0)
	for _, op := range []protocol.Op{protocol.Advance(from), covered, void, draw} {
		builder.Add(&op)
	}
	sealed := builder.Seal(chain, operator, protocol.BatchRef{}, queue)

	// Her burn of everything is overdue when the batch comes, so the block has to run that first.
	burnedAt := n.mine(forced.Encode(chain))[0].Height
	n.reach(n.genesis.Params.OverdueAt(burnedAt))
	posted := n.mine(sealed.Encoded)[0].Height
	tip := n.reach(posted + protocol.FinalityDepth)
	if tip.Inbox.Clock != burnedAt || tip.Inbox.BatchClock != from {
		t.Errorf("the inbox is %+v", tip.Inbox)
	}
	check := func() {
		t.Helper()
		r := must(n.base.Receipts(n.ctx, 1, 2, 3, 4))(t)
		if r[0].Request != forced || r[0].Failure != "" {
			t.Errorf("the forced burn has %+v", r[0])
		}
		if r[1].Request != *fare || r[1].Failure != protocol.InsufficientFunds || !r[1].Covered || r[1].Voided {
			t.Errorf("the fare has %+v", r[1])
		}
		if r[2].Request != refused || r[2].Failure != protocol.UnknownPayee || r[2].Covered || !r[2].Voided {
			t.Errorf("the void has %+v", r[2])
		}
		if r[3].Request.From != protocol.FloatKey || r[3].Failure != "" {
			t.Errorf("the draw has %+v", r[3])
		}
		if burns := must(n.base.Burns(n.ctx, alice.Key(), 0, 0))(t).Burns; len(burns) != 1 || burns[0].Claim.Burn.Request != forced.ID(chain) {
			t.Errorf("her burns are %+v", burns)
		}
		state := must(light.FetchSnapshot(n.ctx, n.base, n.genesis, parallel.Serial))(t).State
		if state.Version5From() != from || state.BatchClock() != from || state.Float() != 0 || state.Balance(1) != funds+50 {
			t.Errorf("the checkpoint has version 5 from %d, batch clock %d, and a float of %d", state.Version5From(), state.BatchClock(), state.Float())
		}
	}
	check()
	if again := n.base.Submit(n.ctx, forced.Encode(chain))[0]; again.Height != burnedAt {
		t.Errorf("sent again, the forced burn gets %+v", again)
	}

	// It comes back from a snapshot, and makes its receipts again from the archive.
	n.outgrowLog()
	n.stop(0)
	for _, file := range n.files(0, "*receipts*") {
		n.check(os.Remove(file))
	}
	n.start(0)
	n.eventually("the receipts are made again", func() bool { return n.describe(0) != nil && n.describe(0).NotReady == "" })
	check()

	replayer := replay.New(n.genesis, 1)
	n.check(replayer.Run(n.ctx, n.blocksUpTo(tip.Height), func(*protocol.Block) error { return nil }))
	if replayer.Head() != tip {
		t.Errorf("replay ends at %+v, not %+v", replayer.Head(), tip)
	}
}

func (n *network) blocksUpTo(last protocol.Height) iter.Seq[replay.Load] {
	return func(yield func(replay.Load) bool) {
		for height := protocol.Height(1); height <= last; height++ {
			if !yield(func(ctx context.Context) (*protocol.Block, error) { return n.base.Block(ctx, height) }) {
				return
			}
		}
	}
}
