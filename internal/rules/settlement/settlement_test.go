package settlement_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// spread puts a crowd between alice and bob, so that they are on different
// pages and the next account to be opened starts a third.
func spread(g *protocol.Genesis) {
	cast := *g
	scenario.Crowd(2*account.PageSize - 2)(g)
	g.Keys = slices.Concat(cast.Keys[:1], g.Keys, cast.Keys[1:])
	g.Balances = slices.Concat(cast.Balances[:1], g.Balances, cast.Balances[1:])
	g.BaseBalances = slices.Concat(cast.BaseBalances[:1], g.BaseBalances, cast.BaseBalances[1:])
}

// sequence returns a queue, and two spans of operations and a few more, with forgeries at the seams.
func sequence(w *scenario.World, span int) (entries []*protocol.Tx, ops []protocol.Op) {
	sign := func(from protocol.Signer, kind protocol.Kind, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
		return scenario.Sign(w.Genesis.Chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: scenario.Never})
	}
	entries = []*protocol.Tx{sign(scenario.Carol, protocol.KindDeposit, scenario.Carol, 300, 0), sign(scenario.Bob, protocol.KindBurn, scenario.Bob, 7, 5000)}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 2*span + 40 {
		if i%100 == 99 {
			ops = append(ops, protocol.Advance(protocol.Height(min(i/200, 2))))
		}
		kind := []protocol.Kind{protocol.KindPay, protocol.KindPay, protocol.KindPay, protocol.KindBurn}[random.IntN(4)]
		tx := sign(scenario.Riders[random.IntN(3)], kind, scenario.Riders[random.IntN(3)], protocol.Amount(1+random.IntN(20)), protocol.Nonce(random.IntN(900)))
		op := w.Op(tx.Request)
		if i == 3 || i == span-1 || i == 2*span {
			op.Amount++
		}
		ops = append(ops, op)
	}
	return entries, ops
}

// P6: the roots depend on the sequence of operations and on nothing else.
func TestRootsDoNotDependOnCutsWorkersOrRestarts(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(spread))
	entries, ops := sequence(w, protocol.VerifyGroupSize)
	blocks := []*protocol.Block{{Header: protocol.Header{Height: 1}, Txs: entries[:1]}, {Header: protocol.Header{Height: 2}, Txs: entries[1:]}}
	reference := oracle.NewRollup(w.Genesis.Genesis, w.Genesis.Chain)
	for _, op := range ops {
		reference.Apply(op, append(blocks[0].Entries(), blocks[1].Entries()...))
	}
	want := reference.Commitment()
	if !slices.Contains(reference.Outcomes, oracle.Outcome{Failure: protocol.BadSignature}) || want.Burns == 0 || want.Accounts <= 2*account.PageSize {
		t.Fatal("the sequence lacks a forgery, a burn or a new page")
	}
	rapid.Check(t, func(t *rapid.T) {
		run := parallel.Workers(rapid.IntRange(1, 8).Draw(t, "workers"))
		engine := settlement.NewEngine(settlement.Genesis(w.Genesis), run)
		var outcomes []oracle.Outcome
		settle := func(txs ...*protocol.Tx) protocol.Commitment {
			block := &protocol.Block{Header: protocol.Header{Height: engine.Height + 1}, Txs: txs}
			commitment, err := engine.Settle(block, settlement.CheckSignatures(run), func(_ *protocol.Tx, r rollup.Receipt) {
				outcomes = append(outcomes, oracle.Outcome{Failure: r.Failure, Moved: r.Moved})
			})
			if err != nil {
				t.Fatal(err)
			}
			return commitment
		}
		settle(entries[0])
		settle(entries[1])
		var txs []*protocol.Tx
		for rest := ops; len(rest) > 0; {
			size := len(rest) - rapid.IntRange(0, len(rest)-1).Draw(t, "left for later")
			if txs = append(txs, w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, rest[:size]...)); size < len(rest) && rest[size].Kind == protocol.KindAdvance {
				txs = append(txs, protocol.NewFallback(w.Genesis.Chain, rest[size].Clock))
				size++
			}
			if rest = rest[size:]; rapid.Bool().Draw(t, "end the block") {
				settle(txs...)
				txs = nil
				engine = drawRestart(t, engine, w.Genesis, run)
			}
		}
		got := settle(txs...)
		got.Height = 0
		if got != want || !slices.Equal(outcomes, reference.Outcomes) {
			t.Fatalf("settlement finds\n%+v\nand the model\n%+v", got, want)
		}
	})
}

// P6 again, for batches so long that their signatures are checked in several groups.
func TestRootsDoNotDependOnHowSignaturesAreGrouped(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(spread))
	entries, ops := sequence(w, settlement.GroupSize)
	blocks := []*protocol.Block{{Header: protocol.Header{Height: 1}, Txs: entries[:1]}, {Header: protocol.Header{Height: 2}, Txs: entries[1:]}}
	reference := oracle.NewRollup(w.Genesis.Genesis, w.Genesis.Chain)
	for _, op := range ops {
		reference.Apply(op, append(blocks[0].Entries(), blocks[1].Entries()...))
	}
	for _, c := range []struct{ workers, batchSize int }{
		{1, len(ops)}, {8, len(ops)}, {2, settlement.GroupSize}, {3, settlement.GroupSize * 3 / 2}, {5, 2 * settlement.GroupSize},
	} {
		run := parallel.Workers(c.workers)
		last := &protocol.Block{Header: protocol.Header{Height: 3}}
		for batch := range slices.Chunk(ops, c.batchSize) {
			last.Txs = append(last.Txs, w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, batch...))
		}
		engine := settlement.NewEngine(settlement.Genesis(w.Genesis), run)
		var outcomes []oracle.Outcome
		for _, block := range append(blocks, last) {
			if _, err := engine.Settle(block, settlement.CheckSignatures(run), func(_ *protocol.Tx, r rollup.Receipt) {
				outcomes = append(outcomes, oracle.Outcome{Failure: r.Failure, Moved: r.Moved})
			}); err != nil {
				t.Fatal(err)
			}
		}
		got := engine.Commit()
		got.Height = 0
		if got != reference.Commitment() || !slices.Equal(outcomes, reference.Outcomes) {
			t.Errorf("with %+v, settlement differs from the model", c)
		}
	}
}

func drawRestart(t *rapid.T, engine *settlement.Engine, genesis *account.Genesis, run parallel.Runner) *settlement.Engine {
	checkpoint := engine.Clone()
	switch rapid.SampledFrom([]string{"carry on", "from a clone", "from a snapshot"}).Draw(t, "restart") {
	case "carry on":
		return engine
	case "from a snapshot":
		if err := codec.Decode(codec.Encode(engine.Write), func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, genesis) }); err != nil {
			t.Fatal(err)
		}
	}
	return settlement.NewEngine(checkpoint, run)
}

func TestProofsHoldOnlyForWhatWasSettled(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	_, ops := sequence(w, protocol.VerifyGroupSize)
	w.Chain.Submit(w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, ops[:50]...))
	if _, err := w.Mine(); err != nil {
		t.Fatal(err)
	}
	engine := w.Tip().Engine
	before := &w.Fork[0].Commitment
	settled := &w.Tip().Commitment
	alice := scenario.Alice.Key()
	dave := scenario.Dave.Key()
	leaf, proof, accountErr := engine.ProveAccount(&alice)
	claim, burnErr := engine.ProveBurn(0, settled.Burns)
	if err := errors.Join(accountErr, burnErr, leaf.Verify(proof, settled), claim.Verify(settled)); err != nil {
		t.Fatal(err)
	}
	richer := leaf
	larger := claim
	richer.Balance++
	larger.Burn.Amount++
	_, _, unopened := engine.ProveAccount(&dave)
	_, pastTheEnd := engine.ProveBurn(settled.Burns, settled.Burns)
	_, tooLong := engine.ProveBurn(0, settled.Burns+1)
	for want, failures := range map[protocol.Code][]error{
		protocol.BadProof:       {leaf.Verify(proof, before), claim.Verify(before), richer.Verify(proof, settled), larger.Verify(settled)},
		protocol.UnknownAccount: {unopened},
		protocol.NotFound:       {pastTheEnd, tooLong},
	} {
		for i, err := range failures {
			if !errors.Is(err, want) {
				t.Errorf("case %d of %s gives %v", i, want, err)
			}
		}
	}
	if _, err := engine.Settle(w.Tip().Block, nil, nil); err == nil {
		t.Error("a block was settled twice")
	}
}

// A block at the peak: 60,000 payments among 4 million accounts, on one core.
// Signatures, which cost far more, are timed in package protocol.
func BenchmarkSettlePeakBlock(b *testing.B) {
	crowd := scenario.Genesis(scenario.Crowd(4_000_000))
	engine := settlement.NewEngine(settlement.Genesis(crowd), parallel.Serial)
	random := rand.New(rand.NewPCG(1, 2))
	engine.Commit()
	nonces := make([]protocol.Nonce, len(crowd.Keys))
	for b.Loop() {
		var ops protocol.Ops
		for range 60_000 {
			from := protocol.AccountIndex(random.IntN(len(nonces)))
			to := protocol.AccountIndex(random.IntN(9000))
			ops = (&protocol.Op{Kind: protocol.KindPay, From: from, To: to, Amount: 275, Nonce: nonces[from]}).Append(ops)
			nonces[from]++
		}
		settlement.ExecuteOps(engine.State, ops, nil, nil)
		engine.Commit()
	}
}
