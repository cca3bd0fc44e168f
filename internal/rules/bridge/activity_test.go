package bridge_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// mine makes one block, which must take the transactions, and returns its height.
func mine(t *testing.T, w *scenario.World, txs ...*protocol.Tx) protocol.Height {
	t.Helper()
	for _, tx := range txs {
		w.Chain.Submit(tx)
	}
	update, err := w.Mine()
	if err != nil {
		t.Fatal(err)
	}
	if len(update.Added[0].Txs) < len(txs) {
		t.Fatalf("block %d answers %+v", w.Height(), update.Results)
	}
	return w.Height()
}

// mineUntilFinal makes blocks until so many burns can be claimed.
func mineUntilFinal(t *testing.T, w *scenario.World, burns protocol.BurnIndex) {
	t.Helper()
	for w.Tip().Block.Settled.Burns < burns {
		if mine(t, w) > 100 {
			t.Fatalf("%d burns never become final", burns)
		}
	}
}

func request(w *scenario.World, kind protocol.Kind, from, to protocol.Signer, nonce protocol.Nonce) *protocol.Tx {
	return scenario.Sign(w.Genesis.Chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: 1, Nonce: nonce, Expiry: scenario.Never})
}

func TestEachUseOfALaneMovesItsOwnTurnAndNoOther(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(1, 1)))
	dave := scenario.Dave
	var want bridge.Activity
	check := func(after string) {
		t.Helper()
		got, opened := w.Chain.Tip().Activity(new(dave.Key()))
		if !opened || got != want {
			t.Fatalf("after %s the account has %+v, not %+v", after, got, want)
		}
	}

	opened := mine(t, w, request(w, protocol.KindDeposit, scenario.Carol, dave, 0))
	want = bridge.Activity{Turn: opened, ForcedTurn: opened, ClaimTurn: opened, LastDeposit: opened}
	check("the deposit that opens it")

	want.LastDeposit = mine(t, w, request(w, protocol.KindDeposit, scenario.Carol, dave, 1))
	check("another deposit")

	want.LastDeposit = mine(t, w, request(w, protocol.KindPay, scenario.Alice, dave, 0))
	check("a forced payment to it")

	want.ForcedTurn = mine(t, w, request(w, protocol.KindPay, dave, dave, 0))
	want.PaysRefilledAt = want.ForcedTurn + bridge.ForcedRefill
	check("a forced payment to itself")

	want.ForcedTurn = mine(t, w, request(w, protocol.KindBurn, dave, dave, 1))
	want.BurnsRefilledAt = want.ForcedTurn + bridge.ForcedRefill
	check("a forced burn")

	want.Turn = mine(t, w, scenario.Exit(w.Genesis.Chain, dave, w.Height()))
	want.LastExit = want.Turn
	check("an exit")

	mineUntilFinal(t, w, 2)
	want.ClaimTurn = mine(t, w, w.Claim(0, 2, 0))
	check("the claim of a burn")

	want.ClaimTurn = mine(t, w, w.Claim(1, 2, 0))
	check("the claim of its exit")
}
