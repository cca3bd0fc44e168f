package bridge_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The scripts in testdata test the rules with settlement running beside them.
// Here are the defences that an honest settlement never sets off.

func deposit(w *scenario.World, nonce protocol.Nonce) *protocol.Tx {
	return scenario.Sign(w.Genesis.Chain, scenario.Carol, protocol.Request{
		Kind: protocol.KindDeposit, To: scenario.Dave.Key(), Amount: 1, Nonce: nonce, Expiry: scenario.Never,
	})
}

func TestASettlementThatBreaksP1HaltsTheBridge(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	for name, change := range map[string]func(*protocol.Commitment){
		"money is made":     func(c *protocol.Commitment) { c.Supply++ },
		"money is lost":     func(c *protocol.Commitment) { c.Supply-- },
		"a burn is made up": func(c *protocol.Commitment) { c.Burned++ },
		"the sum wraps around": func(c *protocol.Commitment) {
			c.Supply = c.Supply + 1<<63
			c.Burned = 1 << 63
		},
		"the wrong block": func(c *protocol.Commitment) { c.Height++ },
	} {
		settled := w.Tip().Commitment
		change(&settled)
		if _, err := w.Bridge().Open(0, 0, settled).Close(); !errors.Is(err, bridge.ErrBroken) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheBridgeNeverPaysMoreThanItHolds(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	settled := w.Tip().Commitment
	claim := protocol.Claim{Burn: protocol.Burn{Recipient: scenario.Dave.Key(), Amount: settled.Supply + 1}, Proof: protocol.Proof{Size: 1}}
	settled.Burns = 1
	settled.BurnRoot = claim.Burn.Hash()
	tx, err := protocol.DecodeTx(w.Genesis.Chain, claim.Encode(w.Genesis.Chain))
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Bridge().Open(0, 0, settled).Add(tx); !errors.Is(err, protocol.Insolvent) {
		t.Errorf("got %v", err)
	}
}

func TestReplayRefusesABlockThatTheRulesWouldNotMake(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	parent := w.Bridge()
	w.Chain.Submit(deposit(w, 0))
	if _, err := w.Mine(); err != nil {
		t.Fatal(err)
	}
	if err := parent.Clone(&bridge.Bits{}).Replay(w.Tip().Block); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*protocol.Block){
		"another parent":       func(b *protocol.Block) { b.Parent[0]++ },
		"another total":        func(b *protocol.Block) { b.Locked++ },
		"a deposit twice":      func(b *protocol.Block) { b.Txs = slices.Repeat(b.Txs, 2) },
		"a needless last call": func(b *protocol.Block) { b.Txs = append(slices.Clip(b.Txs), protocol.NewLastCall(w.Genesis.Chain, 1)) },
	} {
		block := *w.Tip().Block
		change(&block)
		block.TxHash = protocol.TxHash(block.Txs)
		if err := parent.Clone(&bridge.Bits{}).Replay(&block); !errors.Is(err, bridge.ErrBroken) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestBatchesShareTheBytesOfABlock(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(func(g *protocol.Genesis) { g.Params.Space.BatchBytes = protocol.MaxBatchSize }))
	ops := slices.Repeat([]protocol.Op{{Kind: protocol.KindBurn}}, 50_000) // over half of the room
	first := w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, ops...)
	second := w.Batch(first.BatchRef(), protocol.QueueMark{}, ops...)
	base := w.Bridge()
	draft := base.Open(0, 0, w.Tip().Commitment)
	if errFirst, errSecond := draft.Add(first), draft.Add(second); errFirst != nil || !errors.Is(errSecond, protocol.Busy) {
		t.Fatalf("one block answers %v and %v", errFirst, errSecond)
	}
	if _, err := draft.Close(); err != nil {
		t.Fatal(err)
	}
	if err := base.Open(0, 0, w.Tip().Commitment).Add(second); err != nil {
		t.Fatalf("the next block answers %v", err)
	}
}

func BenchmarkBlockOfAThousandDeposits(b *testing.B) {
	w := scenario.NewWorld(scenario.Genesis())
	var txs []*protocol.Tx
	for nonce := range protocol.Nonce(1000) {
		txs = append(txs, deposit(w, nonce))
	}
	for b.Loop() {
		draft := w.Bridge().Open(0, 0, w.Tip().Commitment)
		for _, tx := range txs {
			if err := draft.Add(tx); err != nil {
				b.Fatal(err)
			}
		}
		if _, err := draft.Close(); err != nil {
			b.Fatal(err)
		}
	}
}

// N460. One call asks for 16,384 accounts, and no block is made meanwhile.
func TestAWideNonceWindowCostsALookupNothing(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	const gaps = protocol.FreeGaps
	for gap := range protocol.Nonce(gaps) {
		w.Chain.Submit(deposit(w, 2*gap+1))
	}
	if _, err := w.Mine(); err != nil {
		t.Fatal(err)
	}
	tip := w.Bridge()
	key := scenario.Carol.Key()
	if _, next := tip.Account(&key); next != 2*gaps {
		t.Fatalf("her next nonce is %d, want %d", next, 2*gaps)
	}
	if copies := testing.AllocsPerRun(1000, func() { tip.Account(&key) }); copies > 0 {
		t.Errorf("a lookup allocates %v times", copies)
	}
}
