package scenario

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cramped makes every share of a block small enough for a test to fill.
func cramped(g *protocol.Genesis) {
	g.Params.Space = protocol.Space{
		BatchBytes: protocol.MaxBatchSize, Batches: 2, Fallbacks: 1, Transfers: 2, Deposits: 2, Forced: 3, Exits: 1, Claims: 2,
		ForcedPerAccount: 1, Backlog: 4, Accounts: protocol.MaxAccounts,
	}
}

func drawWorld(t *rapid.T) *World {
	reorg := between[protocol.Height](1, 4).Draw(t, "reorg")
	growth := between[protocol.Height](0, 2).Draw(t, "growth")
	fees := rapid.SampledFrom([]protocol.Fees{{}, {Flat: 1, Opening: 100, GapBond: 300}, {Opening: 300}}).Draw(t, "fees")
	return NewWorld(Genesis(Scaled(reorg, growth), cramped, WithFees(fees.Flat, fees.Opening, fees.GapBond), func(g *protocol.Genesis) {
		g.Params.Depths.ProofLifetime = between[protocol.Height](1, 6).Draw(t, "proof lifetime")
		g.Params.Space.Accounts = rapid.SampledFrom([]uint32{protocol.MaxAccounts, 4, 3}).Draw(t, "accounts")
		switch rapid.IntRange(3, 5).Draw(t, "version") {
		case 4:
			WithOwner(g)
		case 5:
			WithVersion5(between[protocol.Amount](0, 600).Draw(t, "float"))(g)
			g.Params.Space.Accounts = max(g.Params.Space.Accounts, uint32(len(g.Keys)))
		}
	}))
}

func drawReorg(t *rapid.T, w *World) *chain.Reorg {
	depths := w.Genesis.Params.Depths
	return &chain.Reorg{
		Depth: between(1, min(depths.Reorg, w.Height())).Draw(t, "depth"), Growth: between(0, depths.Growth).Draw(t, "growth"),
		Orphans: rapid.SampledFrom([]chain.Orphans{chain.Remine, chain.Shuffle, chain.Drop}).Draw(t, "orphans"),
		Seed:    rapid.Uint64().Draw(t, "seed"), Inject: rapid.SliceOfN(rapid.Custom(w.DrawTx), 0, 1).Draw(t, "inject"),
	}
}

// drawRound submits a few transactions to each world, and then mines or reorgs.
// The worlds must agree in every answer.
func drawRound(t *rapid.T, worlds ...*World) {
	txs := rapid.SliceOfN(rapid.Custom(worlds[0].DrawTx), 0, 6).Draw(t, "txs")
	next := (*World).Mine
	if worlds[0].Height() > 0 && rapid.IntRange(0, 3).Draw(t, "reorg") == 3 {
		r := drawReorg(t, worlds[0])
		next = func(w *World) (chain.Update, error) { return w.Reorg(r) }
	}
	answers := make([][]any, len(worlds))
	for i, w := range worlds {
		for _, tx := range txs {
			result, waiting, _ := w.Chain.Submit(tx)
			answers[i] = append(answers[i], result, waiting)
		}
		update, err := next(w)
		if err != nil {
			t.Fatal(err)
		}
		answers[i] = append(answers[i], update.Results, w.Tip().Block.Header)
		if !reflect.DeepEqual(answers[i], answers[0]) {
			t.Fatalf("two copies of a chain answer\n%+v\nand\n%+v", answers[0], answers[i])
		}
	}
}

func TestRandomWalksKeepThePromises(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		for range 40 {
			drawRound(t, w)
		}
		// P6: one engine that runs the whole fork finds the same as one for each block.
		engine := settlement.NewEngine(settlement.Genesis(w.Genesis), parallel.Workers(3))
		for _, frame := range w.Fork[1:] {
			block := must(protocol.DecodeBlock(w.Genesis.Chain, frame.Block.Encode()))
			if got := must(engine.Settle(block, settlement.CheckSignatures(parallel.Workers(3)), nil)); got != frame.Commitment {
				t.Fatalf("replay settles to %+v, not %+v", got, frame.Commitment)
			}
		}
	})
}

// The audit shows that the bridge takes nothing that the model refuses. This
// shows the converse, and that the codes agree, on forks with reorgs in them.
func TestBridgeAnswersAsTheModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		for range 25 {
			draft := w.Bridge().Open(0, 0, w.final(w.Height()+1).Commitment)
			ledger := w.Tip().Model.Next()
			txs := rapid.SliceOfN(rapid.Custom(w.DrawTx), 0, 6).Draw(t, "probes")
			for _, tx := range slices.Concat(txs, txs) {
				if got, want := protocol.CodeOf(draft.Add(tx)), ledger.Add(tx); got != want {
					t.Fatalf("a %v gets %q, and %q from the model", tx.Kind, got, want)
				}
			}
			drawRound(t, w)
		}
	})
}

func TestCopiesOfAChainAreIndependentAndAgree(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		original := drawWorld(t)
		for range rapid.IntRange(0, 20).Draw(t, "rounds") {
			drawRound(t, original)
		}
		clone := original.Clone()
		restored := original.Clone()
		stray := original.Clone()
		snapshot := stray.Chain.Snapshot()
		for range 5 { // none of which the snapshot or the others may notice
			drawRound(t, stray)
		}
		if err := codec.Decode(codec.Encode(snapshot), func(r *codec.Reader) { restored.Chain = chain.Read(r, original.Genesis, restored.Paid) }); err != nil {
			t.Fatal(err)
		}
		for range 8 {
			drawRound(t, original, clone, restored)
			drawRound(t, stray)
		}
	})
}

// The operator's key is all that it takes to get any operations executed.
func FuzzPostedOperations(f *testing.F) {
	start := busyWorld()
	for _, frame := range start.Fork {
		for _, tx := range frame.Block.Txs {
			if tx.Batch != nil {
				f.Add([]byte(tx.Batch.Ops))
			}
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w := start.Clone()
		inbox := w.Tip().Block.Inbox
		ops := []protocol.Op{protocol.Advance(inbox.Clock)}
		clock := inbox.Clock
		for _, op := range protocol.Ops(encoded).All() {
			ops = append(ops, *op)
			clock = max(clock, op.Clock)
		}
		w.Chain.Submit(w.Batch(inbox.Batch, w.Mark(clock), ops...))
		if _, err := w.Mine(); err != nil {
			t.Fatal(err)
		}
	})
}

// The signatures of requests are not checked here, which gives the fuzzer everybody's keys.
func FuzzSubmittedTransactions(f *testing.F) {
	start := busyWorld()
	for _, frame := range start.Fork {
		for _, tx := range frame.Block.Txs {
			f.Add(tx.Encoded)
		}
	}
	f.Add(protocol.NewAppointment(start.Genesis.Chain, Owner, 3, Successor.Key(), Owner.Key()).Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		tx, err := protocol.DecodeTx(start.Genesis.Chain, encoded)
		if err != nil {
			return
		}
		w := start.Clone()
		w.Chain.Submit(tx)
		for range w.Genesis.Params.Deadline + 1 {
			if _, err := w.Mine(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// FuzzReplayedBlocks plays a follower that was handed a block by a liar.
func FuzzReplayedBlocks(f *testing.F) {
	start := busyWorld()
	next := start.Clone()
	next.Chain.Submit(next.Claim(1, 2, 0))
	block := *must(next.Mine()).Added[0]
	f.Add(block.Encode())
	block.Settled.Burns = 1 << 62
	f.Add(block.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if block, err := protocol.DecodeBlock(start.Genesis.Chain, encoded); err == nil {
			_ = start.Bridge().Replay(block) // any answer will do, but no panic
			settlement.ExecuteBlock(start.Tip().Engine.State.Clone(), block, settlement.CheckSignatures(parallel.Serial), nil)
		}
	})
}

func FuzzChainSnapshot(f *testing.F) {
	start := busyWorld()
	start.Chain.Submit(start.Claim(1, 2, 0))
	f.Add(codec.Encode(start.Chain.Snapshot()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second *chain.Chain
		if codec.Decode(encoded, func(r *codec.Reader) { first = chain.Read(r, start.Genesis, &bridge.Bits{}) }) != nil {
			return
		}
		err := codec.Decode(codec.Encode(first.Snapshot()), func(r *codec.Reader) { second = chain.Read(r, start.Genesis, &bridge.Bits{}) })
		if err != nil || first.Tip().Head() != second.Tip().Head() || first.Waiting() != second.Waiting() {
			t.Fatalf("a snapshot that was read does not survive being written again: %v", err)
		}
		// It may halt with an error, but not panic.
		_, _ = first.Mine(0, 0, func(protocol.Height) (protocol.Commitment, error) { return first.Tip().Head().Settled, nil })
	})
}

func FuzzCheckpoint(f *testing.F) {
	start := busyWorld()
	for _, frame := range start.Fork {
		f.Add(codec.Encode(frame.Engine.Write))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second settlement.Checkpoint
		if codec.Decode(encoded, func(r *codec.Reader) { first = settlement.ReadCheckpoint(r, start.Genesis) }) != nil {
			return
		}
		err := codec.Decode(codec.Encode(first.Write), func(r *codec.Reader) { second = settlement.ReadCheckpoint(r, start.Genesis) })
		if err != nil || settlement.NewEngine(first, parallel.Serial).Commit() != settlement.NewEngine(second, parallel.Serial).Commit() {
			t.Fatalf("a checkpoint that was read does not survive being written again: %v", err)
		}
		first.State.Advance(Never, nil)
	})
}

// busyWorld returns a short chain that holds every kind of transaction.
func busyWorld() *World {
	w := NewWorld(Genesis(Scaled(1, 1)))
	sign := func(from protocol.Signer, kind protocol.Kind, nonce protocol.Nonce) *protocol.Tx {
		return Sign(w.Genesis.Chain, from, protocol.Request{Kind: kind, To: Dave.Key(), Amount: 10, Nonce: nonce, Expiry: Never})
	}
	block := func(txs ...*protocol.Tx) {
		for _, tx := range txs {
			w.Chain.Submit(tx)
		}
		must(w.Mine())
	}
	block(sign(Carol, protocol.KindDeposit, 0), sign(Carol, protocol.KindTransfer, 5))
	block(sign(Alice, protocol.KindBurn, 3))
	block(sign(Bob, protocol.KindPay, 0), w.Batch(protocol.BatchRef{}, w.Mark(1),
		protocol.Advance(1), w.Op(sign(Alice, protocol.KindPay, 0).Request), w.Op(sign(Bob, protocol.KindBurn, 1).Request)))
	block()
	block(w.Claim(0, 1, 0))
	block()
	block(protocol.NewFallback(w.Genesis.Chain, 2))
	block(sign(Carol, protocol.KindDeposit, 1), protocol.NewAppointment(w.Genesis.Chain, Operator, 1, Operator.Key(), Owner.Key()))
	order := protocol.NewOrder(9, 5)
	block(sign(Carol, protocol.KindTransfer, order.Try(0)), sign(Alice, protocol.KindPay, order.Try(1)))
	block()
	block(sign(Carol, protocol.KindDeposit, 2), w.Batch(w.Tip().Block.Inbox.Batch, w.Mark(9), protocol.Advance(9), w.Op(sign(Bob, protocol.KindPay, order.Try(0)).Request),
		w.Op(Sign(w.Genesis.Chain, Bob, protocol.Request{Kind: protocol.KindPay, To: Alice.Key(), Amount: 9000, Nonce: order.Next().Try(3), Expiry: Never}).Request)))
	block(protocol.NewAppointment(w.Genesis.Chain, Owner, 2, Operator.Key(), Owner.Key()))
	return w
}
