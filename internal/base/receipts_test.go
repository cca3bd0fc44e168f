package base

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestABaseNodeSaysWhatBecameOfEachRequest(t *testing.T) {
	n := startStill(t, 3, 1<<10)
	chain := n.genesis.Chain
	forced := n.sign(protocol.KindPay, alice, bob, 2*funds)
	entry := n.mine(n.request(protocol.KindDeposit, alice, alice, 5), forced.Encode(chain))[1]
	queued := n.tip()
	n.reach(queued.Height + protocol.FinalityDepth)

	n.nonce += 10 // which leaves a gap
	paid := n.sign(protocol.KindPay, alice, bob, 275)
	op := &protocol.Op{Kind: paid.Kind, To: 1, Amount: paid.Amount, Nonce: paid.Nonce, Expiry: paid.Expiry, Signature: paid.Signature}
	batch := protocol.NewBatchBuilder(0)
	batch.Add(op)
	batch.Add(new(protocol.Advance(queued.Height)))
	batch.Add(op)
	posted := n.mine(n.transfer(1), batch.Seal(chain, operator, protocol.BatchRef{}, queued.Queue).Encoded)[1].Height
	if early := must(n.base.Receipts(n.ctx, 0))(t)[0]; early.ID != (protocol.Hash{}) || early.Missing {
		t.Errorf("while a reorg can take the batch, its receipt is %+v", early)
	}

	tip := n.reach(posted + protocol.FinalityDepth).Height
	success := client.Receipt{Tip: tip, ID: paid.ID(chain), Request: paid, BatchHeight: posted}
	repeat := success
	repeat.Failure = protocol.NonceUsed
	failure := client.Receipt{
		Tip:         tip,
		ID:          forced.ID(chain),
		Request:     forced,
		Failure:     protocol.InsufficientFunds,
		BatchHeight: posted,
		QueueHeight: entry.Height,
	}
	expect := func(base *client.Base) {
		t.Helper()
		got := must(base.Receipts(n.ctx, 0, 1+protocol.Position(entry.QueueIndex), 3, 4, math.MaxUint64))(t)
		got = append(got, must(base.QueueReceipt(n.ctx, entry.QueueIndex))(t), must(base.QueueReceipt(n.ctx, 2))(t))
		want := []client.Receipt{success, failure, repeat, {Tip: tip}, {Tip: tip}, failure, {Tip: tip}}
		if !slices.Equal(got, want) {
			t.Errorf("got %+v\nwant %+v", got, want)
		}
	}
	expect(n.only(0))
	nonces := must(n.base.Nonces(n.ctx, alice.Key()))(t)
	if nonces.Next != paid.Nonce+1 || !slices.Equal(nonces.Gaps, []protocol.Gap{{To: paid.Nonce}}) {
		t.Errorf("alice's nonces are %+v", nonces)
	}
	_, err := n.stub(0).GetReceipts(n.ctx, &kestrelv1.GetReceiptsRequest{Positions: make([]uint64, maxReceiptsPerCall+1)})
	if err == nil {
		t.Error("a call has no limit")
	}

	n.stop(0)
	n.start(0)
	expect(n.only(0))

	// A node that has lost its records gives no wrong answer, the client turns to the next, and they come back.
	n.check(os.Truncate(filepath.Join(n.configs[0].Dir, receiptsFile), 0))
	expect(n.client(n.apis))
	expect(n.only(0))
}

// A block at the peak: 60,000 payments among 4 million accounts, on one core, without their signatures.
func BenchmarkKeepingReceipts(b *testing.B) {
	crowd := scenario.Genesis(scenario.Crowd(4_000_000))
	for _, keep := range []bool{false, true} {
		b.Run(fmt.Sprint("keep=", keep), func(b *testing.B) {
			tables := must(openReceiptTables(disk.Dir(b.TempDir()), slog.Default()))(b)
			defer tables.close()
			engine := settlement.NewEngine(settlement.Genesis(crowd), parallel.Serial)
			engine.Commit()
			random := rand.New(rand.NewPCG(1, 2))
			nonces := make([]protocol.Nonce, len(crowd.Keys))
			for b.Loop() {
				batch := protocol.NewBatchBuilder(0)
				for range 60_000 {
					from := protocol.AccountIndex(random.IntN(len(nonces)))
					batch.Add(&protocol.Op{Kind: protocol.KindPay, From: from, To: protocol.AccountIndex(random.IntN(9000)), Amount: 275, Nonce: nonces[from]})
					nonces[from]++
				}
				block := &protocol.Block{
					Header: protocol.Header{Height: engine.Height + 1},
					Txs:    []*protocol.Tx{batch.Seal(crowd.Chain, operator, protocol.BatchRef{}, protocol.QueueMark{})},
				}
				trusting := func(*rollup.State, *protocol.Tx) []bool { return nil }
				if !keep {
					must(engine.Settle(block, trusting, nil))(b)
					continue
				}
				receipts := newBlockReceipts(block)
				must(engine.Settle(block, trusting, receipts.observe))(b)
				tables.add(receipts)
			}
		})
	}
}
