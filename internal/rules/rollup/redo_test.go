package rollup_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

const redoPages = 11

// tangledOp is among a few poor accounts on each page, so that most outcomes depend on what other pages have paid.
func tangledOp(random *rand.Rand, place int) protocol.Op {
	someone := func() protocol.AccountIndex {
		if random.IntN(2000) == 0 {
			return redoPages * account.PageSize // not open until a deposit comes
		}
		return protocol.AccountIndex(random.IntN(redoPages)*account.PageSize + random.IntN(3))
	}
	op := protocol.Op{Kind: protocol.KindPay, From: someone(), To: someone(), Amount: protocol.Amount(random.IntN(80)), Expiry: protocol.Height(random.IntN(20))}
	number := place/4 + random.IntN(40)
	op.Nonce = protocol.NewOrder(0, uint32(number)).Try(random.IntN(3))
	if random.IntN(3) == 0 {
		op.Nonce = protocol.Nonce(number)
	}
	if random.IntN(1000) == 0 {
		op.Kind = protocol.KindBurn
		op.Recipient = scenario.Alice.Key()
	}
	return op
}

func TestRedoingOnManyCoresGivesWhatApplyingGave(t *testing.T) {
	crowd := scenario.Genesis(scenario.Crowd(redoPages*account.PageSize), scenario.WithOwner, func(g *protocol.Genesis) {
		g.Balances = slices.Repeat([]protocol.Amount{100}, len(g.Keys))
	})
	start := rollup.New(crowd)
	start.Enqueue([]protocol.Entry{{Height: 1, Request: protocol.Request{Kind: protocol.KindDeposit, To: scenario.Dave.Key(), Amount: 500}}})
	applied := start.Clone()
	random := rand.New(rand.NewPCG(1, 2))
	ops := make([]protocol.Op, 20_000)
	paid := make([]bool, len(ops))
	lastWith := map[protocol.Code]int{}
	for i := range ops {
		ops[i] = tangledOp(random, i)
		if i == len(ops)/2 {
			ops[i] = protocol.Advance(1)
		}
		applied.Apply(&ops[i], false, func(r rollup.Receipt) {
			paid[i] = r.Failure == ""
			lastWith[r.Failure] = i
		})
	}

	redone := start.Clone()
	if !redone.Redo(ops, paid, parallel.Workers(3)) || !bytes.Equal(codec.Encode(redone.Write), codec.Encode(applied.Write)) {
		t.Fatal("the states differ")
	}
	for _, failure := range []protocol.Code{"", protocol.InsufficientFunds, protocol.NonceUsed, protocol.Declined, protocol.Expired, protocol.ZeroAmount} {
		place, reached := lastWith[failure]
		wrong := slices.Clone(paid)
		wrong[place] = !paid[place]
		if !reached || start.Clone().Redo(ops, wrong, parallel.Workers(3)) {
			t.Errorf("a false outcome in the place of %q goes unnoticed (reached: %v)", string(failure), reached)
		}
	}
}
