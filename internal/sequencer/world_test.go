package sequencer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	riders          = 6 // the last two have no account until a deposit opens one
	startingBalance = 1000
)

// world is a real base chain and a real sequencer with no network between them
// and no clock: the test makes each move, so every run is repeatable.
type world struct {
	Base // the calls that the batcher never makes are left nil

	t        *testing.T
	genesis  *account.Genesis
	signer   protocol.Signer
	keys     []protocol.Signer // in the sequencer's file
	riders   []protocol.Signer
	attempts uint64
	nonce    protocol.Nonce

	chain    *basetest.Chain
	outcomes map[protocol.Hash]protocol.Position // of the requests that took effect in fixed blocks

	everPosted []*protocol.Tx // batches, abandoned ones included
	endedForks []client.EndedFork

	batcher      *batcher
	standby      *ordering.Machine
	auditErr     error
	syncStatuses map[string]int

	limits       Config                     // for each sequencer that is started
	unreadable   bool                       // no entry can be read from the base chain
	endRound     context.CancelFunc         // for a round that waits for entries in vain
	checkpoints  int                        // how many were fetched
	unseenBelow  protocol.Position          // that of the last of them
	afterCommand func(command []byte) error // if set, runs after each of the batcher's; an error ends the round
}

func newWorld(t *testing.T) *world { return newWorldWithDeadline(t, protocol.MinDeadline) }

func newWorldWithDeadline(t *testing.T, deadline protocol.Height) *world {
	return newWorldOwnedBy(t, protocol.Key{}, deadline)
}

func newWorldOwnedBy(t *testing.T, owner protocol.Key, deadline protocol.Height) *world {
	w := &world{t: t, signer: protocol.NewSigner([32]byte{99}), outcomes: map[protocol.Hash]protocol.Position{}, syncStatuses: map[string]int{}}
	w.limits.StepEntries = 2 // so that a few entries take many steps
	w.keys = []protocol.Signer{w.signer}
	g := &protocol.Genesis{Owner: owner, Params: protocol.Params{
		Sequencer: w.signer.Key(), BlockTime: protocol.DefaultBlockTime, Deadline: deadline,
		Space: protocol.DefaultSpace, Depths: protocol.StandardDepths,
	}}
	for i := range riders {
		w.riders = append(w.riders, protocol.NewSigner([32]byte{byte(i)}))
		g.Keys = append(g.Keys, w.riders[i].Key())
		g.BaseBalances = append(g.BaseBalances, 1_000_000)
		if i < riders-2 {
			g.Balances = append(g.Balances, startingBalance)
		}
	}
	g.Seal()
	var err error
	w.genesis, err = account.IndexGenesis(g)
	w.must(err)
	w.chain = basetest.NewChain(w.genesis, parallel.Serial)
	w.chain.Observe = func(_ *protocol.Tx, r rollup.Receipt) {
		if r.Failure == "" {
			w.outcomes[r.Request.ID(w.genesis.Chain)] = r.Position
		}
	}
	w.restart(nil)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// restart replaces the sequencer by one restored from a snapshot, or by an empty one.
func (w *world) restart(snapshot []byte) {
	audit := ordering.Audit{Later: ordering.AtOnce, Run: parallel.Serial, Report: func(_ protocol.Commitment, err error) {
		if err != nil {
			w.auditErr = err
		}
	}}
	env := node.NewEnv("", slog.New(slog.DiscardHandler))
	s := &sequencer{Config: w.limits, env: env, params: &w.genesis.Params, base: w, group: promptGroup{world: w}}
	s.Genesis = w.genesis
	s.Now = func() time.Time { return time.Time{} }
	s.halt = func(cause error) { w.t.Fatal(cause) }
	s.await = func(context.Context, <-chan struct{}) {
		if !w.fillFeed() {
			w.endRound()
		}
	}
	s.Signers = func() ([]protocol.Signer, error) { return w.keys, nil }
	w.must(s.readKeys())
	s.pauseForKey = func() bool {
		w.t.Fatal("the leader has proposed an entry that it lacks the key for")
		return false
	}
	s.machine = ordering.New(w.genesis, s.keys.all, parallel.Workers(3), audit)
	w.standby = ordering.New(w.genesis, s.keys.all, parallel.Serial, audit)
	s.publishLevel()
	s.metrics = newMetrics(env.Metrics, s)
	if snapshot != nil {
		w.must(s.Restore(bytes.NewReader(snapshot)))
		w.must(w.standby.Restore(bytes.NewReader(snapshot)))
	}
	w.batcher = &batcher{sequencer: s, commit: func(_ context.Context, command []byte) error {
		err, _ := w.apply(command).(error)
		if err == nil && w.afterCommand != nil {
			return w.afterCommand(command)
		}
		return err
	}}
}

func (w *world) apply(command []byte) any {
	w.standby.Apply(command)
	return w.batcher.Apply(command)
}

func (w *world) snapshot() []byte {
	var leader, standby bytes.Buffer
	w.must(w.batcher.Snapshot()(&leader))
	w.must(w.standby.Snapshot()(&standby))
	if !bytes.Equal(leader.Bytes(), standby.Bytes()) {
		w.t.Fatal("P6: two replicas differ after the same commands")
	}
	return leader.Bytes()
}

func (w *world) tip() protocol.Header { return w.chain.Tip() }

func (w *world) request(kind protocol.Kind, from, to int, amount protocol.Amount) *protocol.Request {
	w.nonce++
	r := &protocol.Request{Kind: kind, To: w.riders[to].Key(), Amount: amount, Nonce: w.nonce, Expiry: w.tip().Height + protocol.DefaultLifetime}
	r.Sign(w.genesis.Chain, w.riders[from])
	return r
}

func (w *world) tap(r *protocol.Request) ordering.Verdict {
	w.attempts++
	return w.deliver(ordering.Tap{Request: *r, Attempt: w.attempts, Height: w.tip().Height}).Each[0]
}

func (w *world) deliver(tap ordering.Tap) ordering.Verdicts {
	return w.apply(ordering.Order([]ordering.Tap{tap}, w.tip().Height)).(ordering.Verdicts)
}

func (w *world) confirm(r *protocol.Request) protocol.Hash {
	w.t.Helper()
	if verdict := w.tap(r); verdict.Failure != "" {
		w.t.Fatalf("the tap was refused: %s", verdict.Failure)
	}
	return r.ID(w.genesis.Chain)
}

func (w *world) submit(r *protocol.Request) { w.Post(w.t.Context(), r.Encode(w.genesis.Chain)) }

// round lets the sequencer react to the tip.
func (w *world) round() {
	w.t.Helper()
	w.must(w.tryRound())
}

func (w *world) tryRound() error {
	tip := w.tip()
	before := w.batcher.view()
	w.batcher.endedForks.Store(new(w.endedForks))
	w.batcher.tip.set(&tip)
	w.must(w.batcher.readMandate(w.t.Context()))
	w.syncStatuses[before.SyncStatus(&w.genesis.Params, &tip).String()]++
	var ctx context.Context
	ctx, w.endRound = context.WithCancel(w.t.Context())
	defer w.endRound()
	for {
		w.fillFeed()
		err := w.batcher.rounds(ctx, 1)
		if err != nil || w.tip() != tip || !w.fillFeed() {
			return err
		}
	}
}

// fillFeed does the work of the subscription, and reports whether it brought anything.
func (w *world) fillFeed() (brought bool) {
	if w.unreadable {
		return false
	}
	for {
		end, moves := w.batcher.feed.place()
		if int(end.Through)+1 >= len(w.chain.Fixed) {
			return brought
		}
		block := w.chain.Fixed[end.Through+1]
		entries := block.Entries()
		page := client.QueuePage{Entries: entries[max(0, len(entries)-int(block.Queue.Length-end.Next)):], Through: block.Height, OrdersFrom: protocol.Never}
		if from := w.chain.Rules.FixedMandate().OrdersFrom; from <= block.Height+1 {
			page.OrdersFrom = from
		}
		taken, err := w.batcher.feed.add(moves, page)
		w.must(err)
		if !taken {
			return brought
		}
		brought = true
	}
}

// offer taps as a gateway does, so that the leader may turn the tap away.
func (w *world) offer(r *protocol.Request) (refusal error) {
	w.attempts++
	w.batcher.order([]ordering.Tap{{Request: *r, Attempt: w.attempts, Height: w.tip().Height}}, func(verdicts ordering.Verdicts, err error) {
		refusal = err
		if err == nil && verdicts.Each[0].Failure != "" {
			refusal = verdicts.Each[0].Failure
		}
	})
	return refusal
}

var errCrash = errors.New("the leader has crashed")

// crashAfter lets the sequencer commit so many commands in a round, and then restarts
// it from a snapshot. It reports whether the round had that many.
func (w *world) crashAfter(commands int) (crashed bool) {
	w.afterCommand = func([]byte) error {
		commands--
		if commands == 0 {
			return errCrash
		}
		return nil
	}
	err := w.tryRound()
	w.afterCommand = nil
	if !errors.Is(err, errCrash) {
		w.must(err)
		return false
	}
	w.restart(w.snapshot())
	return true
}

// run mines blocks with the sequencer following.
func (w *world) run(blocks int) {
	w.t.Helper()
	for range blocks {
		w.round()
		w.mine(1)
		w.must(w.auditErr)
	}
}

// mine mines blocks with the sequencer away.
func (w *world) mine(blocks int) {
	for range blocks {
		_, err := w.chain.Mine(0)
		w.must(err)
	}
}

func (w *world) reorg(r chain.Reorg) {
	w.endedForks = append(w.endedForks, client.EndedFork{Fork: w.tip().Fork, LastBatch: w.tip().Inbox.Batch})
	_, err := w.chain.Reorg(r)
	w.must(err)
}

func (w *world) block(height protocol.Height) *protocol.Block { return w.chain.Block(height) }

func (w *world) Chain(context.Context) (protocol.Params, protocol.Header, error) {
	return w.genesis.Params, w.tip(), nil
}

func (w *world) State(context.Context) (client.ChainState, error) {
	return client.ChainState{Params: w.genesis.Params, Tip: w.tip(), Mandate: w.chain.Rules.Tip().Mandate()}, nil
}

func (w *world) Queue(_ context.Context, from, to protocol.Height, _ int) ([]protocol.Entry, protocol.Height, error) {
	if from > to {
		return nil, to, nil
	}
	return w.block(from).Entries(), from, nil
}

func (w *world) Header(_ context.Context, height protocol.Height) (protocol.Header, error) {
	return w.block(height).Header, nil
}

func (w *world) Block(_ context.Context, height protocol.Height) (*protocol.Block, error) {
	return protocol.DecodeBlock(w.genesis.Chain, w.block(height).Encode())
}

func (w *world) CheckpointWithoutQueue(_ context.Context, accept func(client.AgreedCheckpoint) error) error {
	return accept(w.fetchCheckpoint())
}

func (w *world) fetchCheckpoint() client.AgreedCheckpoint {
	w.checkpoints++
	w.unseenBelow = w.chain.Engine.State.Position()
	agreed := w.chain.Engine.Commit()
	return client.AgreedCheckpoint{Encoded: codec.Encode(w.chain.Engine.WithoutQueue().Write), CommitmentHash: agreed.Hash()}
}

func (w *world) Post(_ context.Context, txs ...[]byte) (results []client.Result) {
	for _, encoded := range txs {
		tx, err := protocol.DecodeTx(w.genesis.Chain, encoded)
		w.must(err)
		if tx.Batch != nil {
			w.everPosted = append(w.everPosted, tx)
		}
		result, _, _ := w.chain.Rules.Submit(tx)
		results = append(results, client.Result{ID: tx.ID, Err: result.Err})
	}
	return results
}

func (w *world) wantFinal(id protocol.Hash) {
	w.t.Helper()
	if _, found := w.outcomes[id]; !found {
		w.t.Fatalf("P7: confirmed request %v is not final", id)
	}
}

func (w *world) wantDropped(id protocol.Hash, failure protocol.Code, provisional bool) {
	w.t.Helper()
	got, err := w.batcher.machine.Confirmation(id)
	if want := (ordering.Confirmation{Dropped: failure, Provisional: provisional}); err != nil || got != want {
		w.t.Fatalf("the status is %+v (%v), not %+v", got, err, want)
	}
}

func load(t *testing.T, sealed ...*ordering.Sealed) (txs []*protocol.Tx) {
	t.Helper()
	for _, batch := range sealed {
		tx, err := batch.Load()
		if err != nil {
			t.Fatal(err)
		}
		txs = append(txs, tx)
	}
	return txs
}
