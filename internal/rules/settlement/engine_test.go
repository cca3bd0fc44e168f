package settlement_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestEachBlockHandsOverOnlyItsOwnBurns(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	engine := settlement.NewEngine(settlement.Genesis(w.Genesis), parallel.Serial).KeepBurns()
	clone := engine.Clone()
	for nonce := range protocol.Nonce(3) {
		burn := protocol.Request{Kind: protocol.KindBurn, To: scenario.Bob.Key(), Amount: protocol.Amount(nonce + 1), Nonce: nonce, Expiry: scenario.Never}
		batch := w.Batch(engine.Batch, protocol.QueueMark{}, w.Op(scenario.Sign(w.Genesis.Chain, scenario.Alice, burn).Request))
		block := &protocol.Block{Header: protocol.Header{Height: engine.Height + 1}, Txs: []*protocol.Tx{batch}}
		noneForged := func(*rollup.State, *protocol.Tx) []bool { return nil }
		settled, err := engine.Settle(block, noneForged, nil)
		if err != nil {
			t.Fatal(err)
		}
		if len(engine.NewBurns) != 1 || engine.NewBurns[0].Amount != burn.Amount || len(engine.Burns()) != int(settled.Burns) {
			t.Fatalf("block %d hands over %+v, and %d of %d burns are kept", block.Height, engine.NewBurns, len(engine.Burns()), settled.Burns)
		}
	}
	if clone.State.Burned() != 0 {
		t.Error("a clone moves on with its original")
	}
}

func TestAnAccountIsProvedOnlyOnceItIsCommitted(t *testing.T) {
	engine := settlement.NewEngine(settlement.Genesis(scenario.Genesis()), parallel.Serial)
	engine.Commit()
	dave := scenario.Dave.Key()
	engine.State.Enqueue([]protocol.Entry{{Height: 1, Request: protocol.Request{Kind: protocol.KindDeposit, To: dave, Amount: 5}}})
	if engine.WithoutQueue().State.WaitingCount() != 0 || engine.State.WaitingCount() != 1 {
		t.Error("only the checkpoint without its queue should lack the entry")
	}
	engine.State.Advance(1, nil)
	if _, _, err := engine.ProveAccount(&dave); protocol.CodeOf(err) != protocol.UnknownAccount {
		t.Errorf("before the commit it gives %v", err)
	}
	settled := engine.Commit()
	leaf, proof, err := engine.ProveAccount(&dave)
	if err != nil || leaf.Balance != 5 || leaf.Verify(proof, &settled) != nil {
		t.Errorf("after the commit it gives %+v and %v", leaf, err)
	}
}
