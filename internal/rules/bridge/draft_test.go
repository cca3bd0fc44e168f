package bridge_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The pool prechecks what it offers, and keeps to the shares. These tests go round it, as a
// replayed block or a reorg's orphans do, so that the block's own checks are all that is left.

// emptyBlocks makes blocks, with nothing to settle, until the next has a height.
func emptyBlocks(t *testing.T, w *scenario.World, next protocol.Height) *bridge.Bridge {
	base := w.Bridge()
	for base.Head().Height+1 < next {
		if _, err := open(w, base).Close(); err != nil {
			t.Fatal(err)
		}
	}
	return base
}

func open(w *scenario.World, base *bridge.Bridge) *bridge.Draft {
	settled := w.Fork[0].Commitment
	settled.Height = w.Genesis.Params.Eligible(base.Head().Height + 1)
	return base.Open(0, 0, settled)
}

// wantAnswer adds a transaction, and checks that a refusal changes nothing.
func wantAnswer(t *testing.T, base *bridge.Bridge, draft *bridge.Draft, tx *protocol.Tx, want protocol.Code) {
	t.Helper()
	before := codec.Encode(base.Write)
	err := draft.Add(tx)
	if protocol.CodeOf(err) != want {
		t.Errorf("block %d answers a %v with %v, not %q", draft.Head().Height, tx.Kind, err, string(want))
	}
	if err != nil && !bytes.Equal(before, codec.Encode(base.Write)) {
		t.Errorf("a refused %v changes the bridge", tx.Kind)
	}
}

func TestARequestIsTakenInTheBlockOfItsExpiryAndNoLater(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	const expiry = protocol.ExitLifetime
	txs := []*protocol.Tx{scenario.Exit(w.Genesis.Chain, scenario.Alice, 0)}
	for nonce, kind := range []protocol.Kind{protocol.KindTransfer, protocol.KindDeposit, protocol.KindPay, protocol.KindBurn} {
		r := protocol.Request{Kind: kind, To: scenario.Bob.Key(), Amount: 1, Nonce: protocol.Nonce(nonce), Expiry: expiry}
		txs = append(txs, scenario.Sign(w.Genesis.Chain, scenario.Alice, r))
	}
	for height, want := range map[protocol.Height]protocol.Code{expiry: "", expiry + 1: protocol.Expired} {
		base := emptyBlocks(t, w, height)
		draft := open(w, base)
		for _, tx := range txs {
			wantAnswer(t, base, draft, tx, want)
		}
	}
}

func TestABlockMakesItsOwnChecks(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	base := w.Bridge()
	draft := open(w, base)
	wantAnswer(t, base, draft, request(w, protocol.KindDeposit, scenario.Bob, scenario.Bob, 0), protocol.InsufficientFunds)
	wantAnswer(t, base, draft, request(w, protocol.KindTransfer, scenario.Bob, scenario.Alice, 0), protocol.InsufficientFunds)
	wantAnswer(t, base, draft, request(w, protocol.KindPay, scenario.Dave, scenario.Alice, 0), protocol.UnknownAccount)
	wantAnswer(t, base, draft, scenario.Exit(w.Genesis.Chain, scenario.Dave, 0), protocol.UnknownAccount)
	wantAnswer(t, base, draft, protocol.NewFallback(w.Genesis.Chain, 1), protocol.NothingToProcess)
	wantAnswer(t, base, draft, protocol.NewLastCall(w.Genesis.Chain, 1), protocol.WrongKind)
}

func TestABlockKeepsToItsSharesAndQuotas(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(func(g *protocol.Genesis) {
		g.Params.Space.Forced = 3
		g.Params.Space.ForcedPerAccount = 1
	}))
	base := w.Bridge()
	draft := open(w, base)
	wantAnswer(t, base, draft, request(w, protocol.KindPay, scenario.Alice, scenario.Bob, 0), "")
	wantAnswer(t, base, draft, request(w, protocol.KindPay, scenario.Alice, scenario.Bob, 1), protocol.QuotaExceeded)
	wantAnswer(t, base, draft, request(w, protocol.KindBurn, scenario.Alice, scenario.Alice, 2), "") // burns have a quota of their own
	wantAnswer(t, base, draft, request(w, protocol.KindPay, scenario.Bob, scenario.Alice, 0), "")
	wantAnswer(t, base, draft, request(w, protocol.KindBurn, scenario.Bob, scenario.Bob, 1), protocol.Busy)
}

// claimOf returns a settlement whose burn log is one burn to bob, and that burn's claim.
func claimOf(t *testing.T, w *scenario.World, amount protocol.Amount) (protocol.Commitment, *protocol.Tx) {
	claim := protocol.Claim{Burn: protocol.Burn{Recipient: scenario.Bob.Key(), Amount: amount}, Proof: protocol.Proof{Size: 1}}
	settled := w.Tip().Commitment
	settled.Supply -= amount
	settled.Burned = amount
	settled.Burns = 1
	settled.BurnRoot = claim.Burn.Hash()
	tx, err := protocol.DecodeTx(w.Genesis.Chain, claim.Encode(w.Genesis.Chain))
	if err != nil {
		t.Fatal(err)
	}
	return settled, tx
}

func TestABurnIsPaidOnce(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	settled, claim := claimOf(t, w, 100)
	base := w.Bridge()
	draft := base.Open(0, 0, settled)
	wantAnswer(t, base, draft, claim, "")
	wantAnswer(t, base, draft, claim, protocol.AlreadyClaimed)
	if _, err := draft.Close(); err != nil {
		t.Fatal(err)
	}
	wantAnswer(t, base, base.Open(0, 0, settled), claim, protocol.AlreadyClaimed)
	if balance, _ := base.Account(new(scenario.Bob.Key())); balance != 100 || base.Head().Claimed != 100 {
		t.Errorf("the recipient has %v, and %v is claimed", balance, base.Head().Claimed)
	}
}

func TestTheLastCentCanBeClaimed(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	settled, claim := claimOf(t, w, w.Genesis.Locked())
	base := w.Bridge()
	draft := base.Open(0, 0, settled)
	wantAnswer(t, base, draft, claim, "")
	if _, err := draft.Close(); err != nil {
		t.Fatal(err)
	}
}

var errDisk = errors.New("the disk has failed")

// unreadable is nullifiers whose disk has failed, so that every burn looks unpaid.
type unreadable struct{ bridge.Bits }

func (*unreadable) Err() error { return errDisk }

func TestNothingIsPaidWhileTheNullifiersCannotBeRead(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	settled, claim := claimOf(t, w, 100)
	base := w.Bridge().Clone(&unreadable{})
	draft := base.Open(0, 0, settled)
	wantAnswer(t, base, draft, claim, protocol.Unavailable)
	if _, err := draft.Close(); !errors.Is(err, errDisk) {
		t.Errorf("the block closes with %v", err)
	}
}

func TestAFallbackIsDueFromTheFirstBlockThatTakesIt(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(1, 1)))
	entry := mine(t, w, deposit(w, 0))
	for w.Tip().Block.Inbox.Processed == 0 {
		due := entry <= w.Genesis.Params.FallbackLimit(w.Height())
		refusal := w.Chain.Tip().Precheck(protocol.NewFallback(w.Genesis.Chain, entry))
		if due != (refusal == nil) {
			t.Fatalf("after block %d it is due: %v, and the bridge says %v", w.Height(), due, refusal)
		}
		mine(t, w)
	}
}

func TestAHeaderHasItsForkAndTime(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	block, err := w.Bridge().Open(3, 5000, w.Tip().Commitment).Close()
	if err != nil || block.Fork != 3 || block.TimeMs != 5000 {
		t.Errorf("the header is %+v: %v", block.Header, err)
	}
}

func TestLanesNarrowOnceTheBacklogReachesItsLimit(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(func(g *protocol.Genesis) { g.Params.Space.Backlog = 2 }))
	params := &w.Genesis.Params
	for nonce, want := range []uint32{params.Space.Deposits, params.NarrowShare()} {
		mine(t, w, deposit(w, protocol.Nonce(nonce)))
		if got := w.Chain.Tip().NextShares()[bridge.LaneDeposits]; got != int(want) {
			t.Errorf("with %d waiting, a block takes %d deposits and not %d", nonce+1, got, want)
		}
	}
}

func TestAProducerMayLimitBatchesToTheByte(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	batch := w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, protocol.Op{Kind: protocol.KindBurn})
	for limit, want := range map[int]protocol.Code{len(batch.Encoded): "", len(batch.Encoded) - 1: protocol.Busy} {
		base := w.Bridge()
		draft := open(w, base)
		draft.LimitBatches(limit)
		wantAnswer(t, base, draft, batch, want)
	}
}

func TestAProofAgainstTheLatestBurnRootNeverExpires(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	settled, claim := claimOf(t, w, 100)
	base := w.Bridge()
	for range 3 {
		if _, err := base.Open(0, 0, settled).Close(); err != nil {
			t.Fatal(err)
		}
	}
	if expiry := base.Expiry(claim); expiry != math.MaxUint64 {
		t.Errorf("it expires after block %d", expiry)
	}
}

func TestReplayRefusesATransactionThatTheHeaderLeavesOut(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis())
	parent := w.Bridge()
	mine(t, w)
	block := *w.Tip().Block
	block.Txs = []*protocol.Tx{request(w, protocol.KindTransfer, scenario.Bob, scenario.Alice, 0)}
	if err := parent.Replay(&block); !errors.Is(err, bridge.ErrBroken) {
		t.Errorf("got %v", err)
	}
}

func TestTheBridgeForgetsTheQueueOnceItIsSettled(t *testing.T) {
	w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(1, 1)))
	var sizes []int
	for nonce := range protocol.Nonce(40) {
		mine(t, w, deposit(w, nonce))
		sizes = append(sizes, len(codec.Encode(w.Chain.Tip().Write)))
	}
	if sizes[39] != sizes[19] {
		t.Errorf("under a steady load its size goes %v", sizes)
	}
}
