package follower

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stage is a world at the real depths, and one follower of it.
type stage struct {
	*machine
	world *scenario.World
	t     *testing.T
}

func newStage(t *testing.T, tweaks ...func(*protocol.Genesis)) *stage {
	t.Parallel()
	world := scenario.NewWorld(scenario.Genesis(tweaks...))
	s := &stage{newMachine(world.Genesis), world, t}
	t.Cleanup(s.stop)
	return s
}

func request(chain protocol.Hash, kind protocol.Kind, from, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
	return scenario.Sign(chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: scenario.Never})
}

// mine puts txs in the next block, and mines up to height.
func (s *stage) mine(height protocol.Height, txs ...*protocol.Tx) {
	for _, tx := range txs {
		result, _, _ := s.world.Chain.Submit(tx)
		check(result.Err)
	}
	for s.world.Height() < height {
		for _, result := range must(s.world.Mine()).Results {
			check(result.Err)
		}
	}
	s.feed(s.world, math.MaxInt)
}

// batch processes all that is eligible in the next block, and then the requests.
func (s *stage) batch(requests ...*protocol.Tx) *protocol.Tx {
	clock := s.genesis.Params.Eligible(s.world.Height() + 1)
	ops := []protocol.Op{protocol.Advance(clock)}
	for _, tx := range requests {
		ops = append(ops, s.world.Op(tx.Request))
	}
	return s.world.Batch(s.world.Tip().Block.Inbox.Batch, s.world.Mark(clock), ops...)
}

func (s *stage) expect(tx *protocol.Tx, stage kestrelv1.Stage, depth uint64) *kestrelv1.Receipt {
	s.t.Helper()
	receipt := must(s.Status([]protocol.Hash{tx.ID}, "")).Receipts[0]
	if receipt.Stage != stage || receipt.Depth != depth {
		s.t.Fatalf("at block %d the status is %v, not %v at depth %d", s.world.Height(), receipt, stage, depth)
	}
	return receipt
}

func TestAForcedBurnGoesThroughEveryStageAtItsHeight(t *testing.T) {
	s := newStage(t)
	burn := request(s.genesis.Chain, protocol.KindBurn, scenario.Bob, scenario.Dave, protocol.Everything, 0)
	s.expect(burn, kestrelv1.Stage_STAGE_UNSPECIFIED, 0)
	s.mine(143, burn)
	if receipt := s.expect(burn, observed, 64); receipt.GetDeadline() != 193 || s.Fallback() != nil {
		t.Fatalf("P3: before it is overdue, the burn is %v and the fallback %v", receipt, s.Fallback())
	}
	s.mine(144)
	s.mine(208, s.Fallback())
	if receipt := s.expect(burn, posted, 63); receipt.Poster != "fallback" || receipt.Amount != 500 || s.Fallback() != nil {
		t.Fatalf("after its fallback, the burn is %v and the next fallback %v", receipt, s.Fallback())
	}
	if proof := must(s.Claims([]protocol.Hash{burn.ID})).Claims[0]; proof.Failure.GetCode() != string(protocol.NotFound) {
		t.Fatalf("P4: a burn that is 63 deep has the claim %v", proof)
	}
	s.mine(209)
	s.expect(burn, final, 64)
	s.mine(210, must(protocol.DecodeTx(s.genesis.Chain, must(s.Claims([]protocol.Hash{burn.ID})).Claims[0].Transaction)))
	s.expect(burn, claimed, 64)
	must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
	s.mine(210)
	s.expect(burn, final, 64)
}

func TestAnExitIsKnownAsOneAtEveryStage(t *testing.T) {
	s := newStage(t)
	bob := scenario.Bob.Key()
	cursor := must(s.Events("", nil, 1)).Cursor
	exit := scenario.Exit(s.genesis.Chain, scenario.Bob, 0)
	s.mine(64, exit)
	s.mine(129, s.batch())
	s.save()
	s.boot(s.disk.Synced())
	s.mine(129)

	byID := must(s.Claims([]protocol.Hash{exit.ID})).Claims[0]
	byRecipient := must(s.ClaimsFor(&bob, 0, 10)).Claims
	if byID.Amount != 500 || len(byRecipient) != 1 || !bytes.Equal(byRecipient[0].Transaction, byID.Transaction) {
		t.Fatalf("the claim by ID is %v, and those by recipient are %v", byID, byRecipient)
	}
	s.mine(130, must(protocol.DecodeTx(s.genesis.Chain, byID.Transaction)))
	if receipt := s.expect(exit, claimed, 64); receipt.Kind != "exit" || receipt.Amount != 500 || receipt.BurnIndex == nil {
		t.Fatalf("the receipt is %v", receipt)
	}
	if past := must(s.History(&bob, "", 10)).Receipts; len(past) != 1 || past[0].Id != exit.ID.String() {
		t.Fatalf("the history is %v", past)
	}
	var stages []kestrelv1.Stage
	for _, event := range must(s.Events(cursor, nil, maxEvents)).Events {
		if event.Kind != "exit" {
			t.Fatalf("the stream tells of %v", event)
		}
		stages = append(stages, event.Stage)
	}
	if !slices.Equal(stages, []kestrelv1.Stage{observed, posted, final, claimed}) {
		t.Fatalf("the stream tells of the stages %v", stages)
	}

	again := scenario.Exit(s.genesis.Chain, scenario.Bob, 130)
	s.mine(194, again)
	s.mine(195, s.batch())
	if receipt := s.expect(again, posted, 0); receipt.Failure != string(protocol.InsufficientFunds) {
		t.Fatalf("the exit of an empty account is %v", receipt)
	}
}

func TestABurnBelowTheFeeSaysSo(t *testing.T) {
	world := scenario.NewWorld(scenario.Genesis(func(g *protocol.Genesis) {
		g.Params.Fees = protocol.Fees{Account: scenario.Carol.Key(), Opening: 100}
	}))
	s := &stage{machine: newMachine(world.Genesis), world: world, t: t}
	defer s.stop()
	dust := request(s.genesis.Chain, protocol.KindBurn, scenario.Bob, scenario.Dave, 1, 0)
	s.mine(1, s.batch(dust))
	if receipt := s.expect(dust, posted, 0); receipt.Failure != string(protocol.BelowFee) {
		t.Fatalf("the receipt is %v", receipt)
	}
}

// P10: the operator never lets a batch become final, so their numbers never rise.
func TestCachedChecksOfOrphanedBatchesAreForgotten(t *testing.T) {
	s := newStage(t)
	for nonce := range protocol.Nonce(20) {
		s.mine(s.world.Height()+1, s.batch(request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 1, nonce)))
		must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
		s.feed(s.world, math.MaxInt)
		if kept := len(s.signatures.known); kept != 1 {
			t.Fatalf("after %d reorgs of one batch each, %d cached checks are kept", nonce+1, kept)
		}
	}
	s.mine(s.world.Height() + protocol.FinalityDepth)
	if kept := len(s.signatures.known); kept != 0 {
		t.Fatalf("%d cached checks outlive the finality of their heights", kept)
	}
}

func TestTheOccurrenceThatTookEffectWins(t *testing.T) {
	s := newStage(t)
	pay := request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Alice, 600, 0)
	s.mine(1, s.batch(pay))
	if receipt := s.expect(pay, posted, 0); receipt.Failure != string(protocol.InsufficientFunds) {
		t.Fatalf("an overdraft is %v", receipt)
	}
	s.mine(2, pay)
	s.expect(pay, observed, 0)
	s.mine(70, s.batch(request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 100, 0), pay, pay))
	s.mine(71, s.batch(pay))
	if receipt := s.expect(pay, final, 64); receipt.Failure != "" || receipt.GetPosition() != 2 {
		t.Fatalf("of five occurrences, the status is that of %v", receipt)
	}
}

func TestSignaturesAreNotVerifiedBeforeTheirKeysAreCertain(t *testing.T) {
	s := newStage(t)
	s.mine(1, request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Carol, 10, 0))
	must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
	stale := s.machine // it has given Carol the number that Dave will get
	s.machine = newMachine(s.genesis)
	defer s.stop()
	s.mine(66, request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Dave, 10, 0))
	s.mine(67, s.batch())
	pay := request(s.genesis.Chain, protocol.KindPay, scenario.Dave, scenario.Alice, 1, 0)
	s.mine(68, s.batch(pay))

	stale.Check(s.world.Tip().Block)
	stale.feed(s.world, math.MaxInt)
	if receipt := must(stale.Status([]protocol.Hash{pay.ID}, "")).Receipts[0]; receipt.Stage != posted || receipt.Failure != "" {
		t.Fatalf("a payment that was checked early is %v", receipt)
	}
}

func TestNobodySeesHalfAReorg(t *testing.T) {
	s := newStage(t)
	old := request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 1, 0)
	young := request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Dave, 1, 0)
	s.mine(60, s.batch(old))
	s.mine(65, young)
	must(s.world.Reorg(&chain.Reorg{Depth: 40, Orphans: chain.Drop}))
	for range 40 {
		s.feed(s.world, 1)
		s.expect(old, final, 64)
		_, statusErr := s.Status([]protocol.Hash{young.ID}, "")
		_, accountErr := s.Account(new(scenario.Dave.Key()))
		if height := s.Progress().Tip.Height; height != 65 || !errors.Is(statusErr, protocol.Unavailable) || !errors.Is(accountErr, protocol.Unavailable) {
			t.Fatalf("during a reorg the tip is %d, and the errors are %v and %v", height, statusErr, accountErr)
		}
	}
	s.feed(s.world, 1)
	s.expect(young, reverted, 0)
}

func TestAFollowerHaltsOnABlockThatItCannotBelieve(t *testing.T) {
	for name, tamper := range map[string]func(*protocol.Header){
		"another state root": func(h *protocol.Header) { h.Settled.StateRoot[0]++ },
		"another supply":     func(h *protocol.Header) { h.Settled.Supply++ },
		"an old settlement":  func(h *protocol.Header) { h.Settled.Height-- },
		"another parent":     func(h *protocol.Header) { h.Parent[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.mine(70)
			block := *must(s.world.Mine()).Added[0]
			tamper(&block.Header)
			if err := s.Extend(&block); !errors.Is(err, ErrDiverged) || s.Progress().Tip.Height != 70 {
				t.Fatalf("P6: the follower says %v, and is at block %d", err, s.Progress().Tip.Height)
			}
		})
	}
	t.Run("a reorg of a final block", func(t *testing.T) {
		s := newStage(t)
		s.mine(70)
		if !errors.Is(s.Rewind(5), ErrDiverged) {
			t.Fatal("P4: block 6 was taken back")
		}
	})
}

// after makes a block by hand. Settlement does not move in the first 64.
func after(parent protocol.Header, fork uint64, txs ...*protocol.Tx) *protocol.Block {
	block := &protocol.Block{Header: parent, Txs: txs}
	block.Height = parent.Height + 1
	block.Parent = parent.Hash()
	block.Fork = fork
	block.TimeMs = parent.TimeMs + 2000
	block.TxHash = protocol.TxHash(txs)
	block.Queue.Length += protocol.QueueIndex(len(block.Entries()))
	return block
}

func TestFiftyThousandDepositsAreTakenBackAfterTwoReorgsAndACrash(t *testing.T) {
	const deposits = 50_000
	s := newStage(t)
	txs := make([]*protocol.Tx, deposits)
	for i := range txs {
		r := protocol.Request{Kind: protocol.KindDeposit, To: scenario.Dave.Key(), Amount: 1, Nonce: protocol.Nonce(i)}
		txs[i] = must(protocol.DecodeTx(s.genesis.Chain, r.Encode(s.genesis.Chain)))
	}
	start := s.Progress().Tip
	away := &subscriber{}
	away.read(s.Core, nil, maxEvents, 1)
	check(s.Extend(after(start, 0, txs...)))
	away.read(s.Core, nil, maxEvents, math.MaxInt)
	if len(away.standing) != deposits {
		t.Fatalf("%d deposits were announced", len(away.standing))
	}
	check(s.Rewind(0))
	check(s.Extend(after(start, 1, txs[:9]...)))
	s.save()
	s.boot(s.disk.Synced())
	check(s.Extend(after(start, 2, txs[7])))

	away.read(s.Core, nil, maxEvents, math.MaxInt)
	if away.retractions != deposits || away.voids != 0 || len(away.standing) != 1 {
		t.Fatalf("%d deposits were taken back, with %d void markers, and %d stand", away.retractions, away.voids, len(away.standing))
	}
	s.expect(txs[7], observed, 0)
	s.expect(txs[deposits-1], reverted, 0)
}

func TestACursorFromAnUnknownForkIsVoidedAndOneFromAheadWaits(t *testing.T) {
	s := newStage(t)
	away := &subscriber{}
	other := newMachine(s.genesis)
	defer other.stop()
	away.read(s.Core, nil, maxEvents, 1)
	s.mine(49, request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Dave, 1, 0))
	s.mine(50, request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Dave, 1, 1))
	away.read(s.Core, nil, maxEvents, math.MaxInt)
	must(s.world.Reorg(&chain.Reorg{Depth: 2, Orphans: chain.Drop}))

	other.feed(s.world, 49)
	if _, err := other.Events(away.cursor, nil, maxEvents); !errors.Is(err, protocol.Unavailable) {
		t.Fatalf("a follower that is below the cursor says %v", err)
	}
	other.feed(s.world, 1)
	if page := must(other.Events(away.cursor, nil, maxEvents)); page.GetVoidAbove() != 10 {
		t.Fatalf("a follower that never saw the fork says %v", page)
	}
	away.read(other.Core, nil, maxEvents, math.MaxInt)
	if len(away.standing) != 1 {
		t.Fatalf("the subscriber believes %v", away.standing)
	}
}

func TestAFollowerThatMissedAReorgDoesNotRetractTheNewFork(t *testing.T) {
	s := newStage(t)
	s.mine(5)
	must(s.world.Reorg(&chain.Reorg{Depth: 2}))
	other := newMachine(s.genesis)
	defer other.stop()
	other.feed(s.world, math.MaxInt)
	if page, err := s.Events(must(other.Events("", nil, 1)).Cursor, nil, maxEvents); !errors.Is(err, protocol.Unavailable) {
		t.Fatalf("it answers %v, %v", page, err)
	}
}

func TestAVoidMarkerSparesWhatWasAnnouncedAsFinal(t *testing.T) {
	s := newStage(t)
	away := &subscriber{}
	other := newMachine(s.genesis)
	defer other.stop()
	away.read(s.Core, nil, maxEvents, 1)
	burn := func(nonce protocol.Nonce) *protocol.Tx {
		return request(s.genesis.Chain, protocol.KindBurn, scenario.Bob, scenario.Bob, 1, nonce)
	}
	s.mine(65, s.batch(burn(0), burn(1)))
	for len(away.finals) == 0 {
		away.read(s.Core, nil, 1, 1)
	}
	must(s.world.Reorg(&chain.Reorg{Depth: 40}))
	s.mine(65)
	away.read(s.Core, nil, 30, 1) // stops on an orphan that is less than 40 above block 1

	other.feed(s.world, math.MaxInt)
	if page := must(other.Events(away.cursor, nil, maxEvents)); page.GetVoidAbove() != 1 {
		t.Fatalf("P4: with half of block 1 announced as final, the follower says %v", page)
	}
}

// This is for the race detector as much as for its checks.
func TestReadersAndSavesRunBesideReorgs(t *testing.T) {
	s := newStage(t)
	dir := t.TempDir()
	bob := scenario.Bob.Key()
	store := must(openStore(dir, s.genesis, false, parallel.Workers(2), quiet))
	s.Core = store.core
	ctx, stop := context.WithCancel(t.Context())
	watcher := &subscriber{cursor: must(s.Events("", nil, 1)).Cursor}
	var reader sync.WaitGroup
	reader.Go(func() {
		for height := uint64(0); ctx.Err() == nil; watcher.read(store.core, Filter{bob: true}, 5, 1) {
			if answer, err := store.core.Account(&bob); err == nil {
				if answer.Height < height || answer.Posted.Balance != 500+answer.Height || answer.Final.Balance != 500+uint64(protocol.Height(answer.Height).Minus(64)) {
					t.Errorf("after block %d came %v", height, answer)
				}
				height = answer.Height
			}
		}
	})
	now := time.Now()
	for height := protocol.Height(1); height <= 120; height++ {
		s.mine(height, s.batch(request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 1, protocol.Nonce(height))))
		if height%10 == 0 {
			must(s.world.Reorg(&chain.Reorg{Depth: 7}))
		}
		now = now.Add(checkpointInterval / 4)
		check(store.saveIfDue(now, false))
	}
	stop()
	reader.Wait()
	check(store.close())

	restarted := must(openStore(dir, s.genesis, false, parallel.Serial, quiet))
	defer restarted.close()
	s.Core = restarted.core
	if s.Progress().Tip.Height == 0 {
		t.Fatal("no checkpoint was saved")
	}
	s.mine(121)
}

func TestWhenAFollowerCountsAsBehind(t *testing.T) {
	start := time.Unix(1e9, 0)
	f := NewFreshness(20 * time.Millisecond)
	expect := func(why string, behind bool, height protocol.Height, fork uint64, now time.Duration) {
		t.Helper()
		if reason := f.Behind(&Progress{Tip: protocol.Header{Height: height, Fork: fork}}, start.Add(now)); behind != (reason != "") {
			t.Errorf("%s: the reason is %q", why, reason)
		}
	}
	expect("before any word", true, 500, 0, 0)
	f.RecordTip(&protocol.Header{Height: 500}, start)
	expect("one block short after a start", true, 499, 0, 0)
	expect("caught up", false, 500, 0, 0)
	f.RecordTip(&protocol.Header{Height: 600}, start.Add(2*time.Second))
	expect("two seconds of lag", false, 500, 0, 2*time.Second)
	f.RecordTip(&protocol.Header{Height: 601}, start.Add(3*time.Second))
	expect("more than that", true, 500, 0, 3*time.Second)
	f.RecordTip(&protocol.Header{Height: 601, Fork: 1}, start.Add(4*time.Second))
	expect("on an abandoned fork", true, 601, 0, 4*time.Second)
	expect("on the new one", false, 601, 1, 4*time.Second)
	expect("after a silence", true, 601, 1, 10*time.Second)
	f.RecordTip(&protocol.Header{Height: 610, Fork: 1}, start.Add(11*time.Second))
	expect("one block short after that", true, 609, 1, 11*time.Second)
}

func fuzzedMachine(f *testing.F) *machine {
	w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1)))
	m := newMachine(w.Genesis)
	f.Cleanup(m.stop)
	for nonce := range protocol.Nonce(24) {
		w.Chain.Submit(request(w.Genesis.Chain, protocol.KindDeposit, scenario.Alice, scenario.Alice, 1, nonce))
		must(w.Mine())
	}
	m.feed(w, math.MaxInt)
	must(w.Reorg(&chain.Reorg{Depth: 2}))
	m.feed(w, math.MaxInt)
	return m
}

func FuzzCursors(f *testing.F) {
	m := fuzzedMachine(f)
	alice := scenario.Alice.Key()
	tip := m.Progress().Tip
	f.Add(must(m.Events("", nil, 1)).Cursor, tip.Fork, uint64(tip.Height), uint64(1), uint64(3), uint64(1))
	f.Add(must(m.History(&alice, "", 1)).Cursor, uint64(0), uint64(2), uint64(math.MaxUint64), uint64(1), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, text string, fork, height, told, finalHeight, finalDelivered uint64) {
		forged := cursor{fork, protocol.Height(height), tip.Hash(), told, protocol.Height(finalHeight), finalDelivered}
		_, historyErr := m.History(&alice, text, 5)
		_, statementErr := m.Statement(&alice, &kestrelv1.GetStatementRequest{Cursor: text, FromMs: fork, ToMs: told, FromHeight: height, ToHeight: &finalDelivered}, 5)
		_, textErr := m.Events(text, nil, 50)
		_, forgedErr := m.Events(forged.encode(m.genesis.Chain), nil, 50)
		for _, err := range []error{historyErr, statementErr, textErr, forgedErr} {
			if err == errRebuilding || protocol.CodeOf(err) == protocol.OutcomeUnknown {
				t.Fatalf("a cursor caused %v", err)
			}
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	m := fuzzedMachine(f)
	m.save()
	f.Add(m.checkpoint[:len(m.checkpoint)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := DecodeCheckpoint(body, m.genesis); !errors.Is(err, history.ErrDamaged) && !bytes.Equal(body, m.checkpoint) {
			t.Fatalf("without its checksum, a checkpoint gives %v", err)
		}
		sum := sha256.Sum256(body)
		if _, err := DecodeCheckpoint(append(bytes.Clone(body), sum[:]...), m.genesis); err != nil && !errors.Is(err, history.ErrDamaged) && !errors.Is(err, ErrVersion) {
			t.Fatalf("with it, %v", err)
		}
	})
}

// N180. The count of reorgs goes down when the base chain goes on from a disk that missed one.
func TestAFollowerIsCurrentOnAChainThatHasLostAReorg(t *testing.T) {
	now := time.Now()
	f := NewFreshness(time.Second)
	f.RecordTip(&protocol.Header{Height: 500, Fork: 1}, now)
	tip := protocol.Header{Height: 501}
	f.RecordTip(&tip, now.Add(time.Second))
	if reason := f.Behind(&Progress{Tip: tip}, now.Add(time.Second)); reason != "" {
		t.Fatalf("at the tip it says %q", reason)
	}
}

func TestACursorFromALostReorgIsVoidedOnceNoReorgCanReachIt(t *testing.T) {
	s := newStage(t)
	s.mine(50)
	at := must(decodeCursor(s.genesis.Chain, must(s.Events("", nil, 1)).Cursor))
	at.fork++
	at.block[0]++
	cursor := at.encode(s.genesis.Chain)

	s.mine(89)
	if _, err := s.Events(cursor, nil, maxEvents); !errors.Is(err, protocol.Unavailable) {
		t.Fatalf("while a reorg could still bring the cursor's block, it says %v", err)
	}
	s.mine(90)
	if page, err := s.Events(cursor, nil, maxEvents); err != nil || page.GetVoidAbove() != 10 {
		t.Fatalf("it answers %v, %v", page, err)
	}
}
