package machine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// loneMachine is a machine with no replica, whose workers the test starts.
type loneMachine struct {
	*Machine
	files   store.Files
	workers sync.WaitGroup
}

func newLoneMachine(t testing.TB) *loneMachine { return loneMachineOf(t, testGenesis(t, time.Second)) }

func loneMachineOf(t testing.TB, genesis *account.Genesis) *loneMachine {
	m := idleMachine(t, genesis, parallel.Serial, store.Files{Blocks: must(archive.Open(t.TempDir()))(t)})
	m.start(m.store.Indexer.Run)
	return m
}

func idleMachine(t testing.TB, genesis *account.Genesis, workers parallel.Runner, files store.Files) *loneMachine {
	running, halt := context.WithCancelCause(context.Background())
	log := slog.New(slog.DiscardHandler)
	cfg := Config{Genesis: genesis, Store: store.New(files, genesis, log, nil), Workers: workers, Log: log}
	m := &loneMachine{Machine: New(running, halt, cfg), files: files}
	t.Cleanup(m.stop)
	return m
}

func (m *loneMachine) stop() {
	m.halt(nil)
	m.workers.Wait()
}

func (m *loneMachine) start(workers ...func(context.Context) error) {
	for _, run := range workers {
		m.workers.Go(func() { m.halt(run(m.running)) })
	}
}

func (m *loneMachine) apply(c command) any { return m.Apply(c.Encode()) }

func (m *loneMachine) mineTo(height protocol.Height) {
	for tip := m.view.Load().Tip; tip.Height < height && m.running.Err() == nil; tip = m.view.Load().Tip {
		m.apply(MineCommand{Height: tip.Height, Fork: tip.Fork})
	}
}

func TestAMineCommandCountsOnlyOnItsOwnTip(t *testing.T) {
	m := newLoneMachine(t)
	m.mineTo(2)
	m.apply(ReorgCommand{Order: chain.Reorg{Depth: 1}})
	for _, c := range []MineCommand{{Height: 1, Fork: 1}, {Height: 3, Fork: 1}, {Height: 2, Fork: 0}} {
		if m.apply(c) != false || m.view.Load().Tip.Height != 2 {
			t.Errorf("%+v made a block", c)
		}
	}
}

func TestABlockWaitsForSettlementAndReadsDoNot(t *testing.T) {
	m := newLoneMachine(t)
	m.mineTo(protocol.FinalityDepth)
	mined := inBackground(func() { m.mineTo(protocol.FinalityDepth + 1) })
	stillWaiting(t, "block 65", mined)
	if err := m.ReadTip(func(TipState) {}); err != nil {
		t.Error(err)
	}
	m.start(m.settler.run)
	<-mined
	if settled := m.view.Load().Tip.Settled.Height; settled != 1 {
		t.Errorf("block 65 settles block %d", settled)
	}
}

func TestASnapshotWaitsForTheArchiveAndCapturesOneMoment(t *testing.T) {
	m := newLoneMachine(t)
	m.apply(SubmitCommand{{Txs: []*protocol.Tx{sampleTx(t, m.genesis.Chain)}}})
	m.mineTo(50) // settlement and the archive are ten blocks behind
	write := m.Snapshot()
	m.start(m.settler.run)
	m.mineTo(100)

	var saved bytes.Buffer
	var err error
	written := inBackground(func() { err = write(&saved) })
	stillWaiting(t, "the snapshot", written)
	m.start(m.store.History.Run)
	<-written
	if err != nil {
		t.Fatal(err)
	}
	must(m.files.Blocks.Block(10))(t)

	restored := newLoneMachine(t)
	restored.start(restored.settler.run, restored.store.History.Run)
	if err := restored.Restore(&saved); err != nil || restored.view.Load().Tip.Height != 50 {
		t.Fatalf("restored to block %d: %v", restored.view.Load().Tip.Height, err)
	}
	restored.mineTo(100)
	if restored.view.Load().Tip != m.view.Load().Tip {
		t.Error("the restored machine made other blocks")
	}
}

func TestAnAttemptThatComesAfterALaterOneDoesNothing(t *testing.T) {
	m := newLoneMachine(t)
	m.start(m.settler.run, m.store.History.Run)
	m.apply(SubmitCommand{{Attempt: Attempt{Series: 7, Number: 1}}})
	var saved bytes.Buffer
	restored := newLoneMachine(t)
	restored.start(restored.settler.run)
	if err := cmp.Or(m.Snapshot()(&saved), restored.Restore(&saved)); err != nil {
		t.Fatal(err)
	}
	txs := []*protocol.Tx{sampleTx(t, m.genesis.Chain)}
	restored.apply(SubmitCommand{{Attempt: Attempt{7, 0}, Txs: txs}})
	if restored.chain.Waiting() != 0 {
		t.Fatal("P8: an attempt that its client had given up on reached the mempool")
	}
	restored.apply(SubmitCommand{{Attempt: Attempt{8, 0}, Txs: txs}})
	if restored.chain.Waiting() != 1 {
		t.Fatal("the same bytes, sent afresh, were shut out too")
	}
}

func FuzzCommand(f *testing.F) {
	identity := testGenesis(f, time.Second).Chain
	txs := []*protocol.Tx{sampleTx(f, identity), protocol.NewFallback(identity, 3)}
	for _, c := range []command{
		SubmitCommand{{Attempt: Attempt{1, 2}, Txs: txs, Checked: 3}}, MineCommand{Height: 1, Fork: 2, timeMs: 3, batchBytes: 4}, RaiseCommand{},
		ReorgCommand{Id: protocol.Hash{1}, TimeMs: 2, checked: 7, Order: chain.Reorg{Depth: 3, Growth: 4, Orphans: chain.Drop, Seed: 5, Forget: []protocol.Hash{{6}}, Inject: txs}},
	} {
		encoded := c.Encode()
		if decoded := must(decodeCommand(encoded, identity, parallel.Serial))(f); !bytes.Equal(decoded.Encode(), encoded) {
			f.Fatalf("%+v came back as %+v", c, decoded)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if c, err := decodeCommand(encoded, identity, parallel.Serial); err == nil {
			m := newLoneMachine(t)
			m.mineTo(3)
			_, attests := c.(AttestCommand) // a majority that attests to another chain is meant to halt it
			if m.apply(c) == nil && !(attests && errors.Is(context.Cause(m.running), store.ErrDiverged)) {
				t.Fatalf("a well-formed command halted the node: %v", context.Cause(m.running))
			}
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	m := newLoneMachine(f)
	m.start(m.settler.run, m.store.History.Run)
	m.mineTo(2)
	m.apply(ReorgCommand{Order: chain.Reorg{Depth: 1}})
	m.apply(SubmitCommand{{Attempt: Attempt{1, 2}, Txs: []*protocol.Tx{sampleTx(f, m.genesis.Chain)}}})
	var saved bytes.Buffer
	if err := m.Snapshot()(&saved); err != nil {
		f.Fatal(err)
	}
	must(m.readSnapshot(bytes.NewReader(saved.Bytes())))(f)
	f.Add(saved.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := m.readSnapshot(bytes.NewReader(encoded)); err != nil {
			expectCode(t, "a damaged snapshot", err, protocol.Malformed)
		}
	})
}

// P6: signatures are checked ahead of execution, with keys that are some blocks old.
func TestLookingAheadKnowsAnAccountAsSoonAsABatchCanUseIt(t *testing.T) {
	const first = 1 + protocol.FinalityDepth // the first block that can credit a deposit in block 1
	m := newLoneMachine(t)
	m.start(m.settler.run, m.verifyPosted(), m.store.History.Run)
	identity := m.genesis.Chain
	deposit := protocol.Request{Kind: protocol.KindDeposit, To: stranger.Key(), Amount: 9, Expiry: 1000}
	m.apply(SubmitCommand{{Txs: []*protocol.Tx{scenario.Sign(identity, alice, deposit)}}})
	m.mineTo(first - 1)

	batch := protocol.NewBatchBuilder(0)
	batch.Add(new(protocol.Advance(1)))
	for nonce, forgery := range []protocol.Amount{0, 1} {
		burn := protocol.Request{Kind: protocol.KindBurn, To: bob.Key(), Amount: 2, Nonce: protocol.Nonce(nonce), Expiry: 1000}
		burn.Sign(identity, stranger)
		batch.Add(&protocol.Op{
			Kind: burn.Kind, From: 2, Recipient: burn.To, Amount: burn.Amount + forgery, Nonce: burn.Nonce, Expiry: burn.Expiry, Signature: burn.Signature,
		})
	}
	m.apply(SubmitCommand{{Txs: []*protocol.Tx{batch.Seal(identity, operator, protocol.BatchRef{}, m.view.Load().Tip.Queue)}}})
	m.mineTo(first + protocol.FinalityDepth)
	if settled := m.view.Load().Tip.Settled; settled.Position != 3 || settled.Burned != 2 {
		t.Errorf("%d requests were executed and burned %d, where only the sound one should have burned 2", settled.Position, settled.Burned)
	}
}

func TestAProposalStandsInOnlyForItsOwnBytes(t *testing.T) {
	m := newLoneMachine(t)
	txs := []*protocol.Tx{sampleTx(t, m.genesis.Chain)}
	m.own.Add(SubmitCommand{{Attempt: Attempt{Series: 1, Number: 1}, Txs: txs}})
	rival := SubmitCommand{{Attempt: Attempt{Series: 1, Number: 2}, Txs: txs}}
	if got := must(m.decode(rival.Encode()))(t).(SubmitCommand); got[0].Attempt != rival[0].Attempt {
		t.Errorf("attempt 2 was taken for %+v", got[0].Attempt)
	}
}
