package machine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/image"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// keptCommitments reaches from the newest fixed block to well below the final one.
	keptCommitments = int(protocol.FinalityDepth)
	// maxSettlerJobs is more than can wait: the chain stops 24 blocks ahead of settlement.
	maxSettlerJobs = int(protocol.FinalityDepth)
	// receiptsPerPause is how many requests are executed before readers of the accounts are let in: a few milliseconds' worth.
	receiptsPerPause = 4096
)

// settler re-executes fixed blocks beside block production. A block is fixed 24
// blocks before its roots are due, which is the slack that absorbs a burst.
// By then the verifier has usually been through its signatures.
type settler struct {
	engine   *settlement.Engine // only run changes it, and holds changing meanwhile
	image    *image.Image       // only run touches it
	verified verifiedRange      // likewise
	turn     parallel.Turn      // likewise
	store    *store.Store
	metrics  *metrics
	// Signatures are checked evenly and the rest is done at a pace, but a node that is
	// starting has nothing else to do.
	spread, paced, unpaced parallel.Runner

	jobs     chan func() error                         // in the order of the log
	later    func(context.Context, func() error) error // queues one of them
	verifier *verifier
	clones   chan chan settled
	keys     atomic.Pointer[rollup.Keys] // of the newest block settled
	progress atomic.Pointer[progress]

	changing  sync.RWMutex        // is held for reading to prove an account
	committed protocol.Commitment // to the engine's state; guarded likewise

	// executing is held for reading to look at accounts. Unlike changing, it is let go of often within a block, and
	// while that is hashed. A copy for such readers would soon share no page with the state (journal/decisions/192).
	executing sync.RWMutex
	accounts  *rollup.State   // the engine's
	through   protocol.Height // the last block that it has all of

	// Each result is compared with the group's as soon as both are known, and comparing is held meanwhile.
	comparing sync.Mutex
	expected  map[protocol.Height]protocol.Hash // what is agreed, and not yet settled here
}

// progress is the newest commitments, for consecutive heights. It never changes.
type progress struct {
	commitments []protocol.Commitment
	replaced    chan struct{}
}

func (p *progress) newest() *protocol.Commitment { return &p.commitments[len(p.commitments)-1] }

// newSettler also returns the commitment to the genesis.
func newSettler(genesis *account.Genesis, kept *store.Store, workers parallel.Runner, metrics *metrics) (*settler, protocol.Commitment) {
	s := &settler{
		store:    kept,
		metrics:  metrics,
		unpaced:  workers,
		jobs:     make(chan func() error, maxSettlerJobs),
		clones:   make(chan chan settled),
		expected: map[protocol.Height]protocol.Hash{},
	}
	s.later = func(ctx context.Context, job func() error) error { return await.Send(ctx, s.jobs, job) }
	s.verifier = newVerifier(func() rollup.Keys { return *s.keys.Load() })
	s.paced = workers.Paced(func() int { return len(s.jobs) })
	// The block whose signatures are being checked may itself be among the jobs.
	s.spread = workers.Spread(genesis.Params.BlockTime, func() int { return len(s.jobs) - 1 })
	origin := s.startFrom(settlement.Genesis(genesis), nil)
	s.publish([]protocol.Commitment{origin})
	return s, origin
}

// startFrom hashes a whole state, and makes it the one that is carried forward.
func (s *settler) startFrom(checkpoint settlement.Checkpoint, stored *image.Stored) protocol.Commitment {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.engine = settlement.NewEngine(checkpoint, s.unpaced)
	s.image = image.New(s.engine, stored, image.Usual)
	s.engine.State.OmitRequests() // a stored receipt points into its block
	commitment := s.engine.Commit()
	s.committed = commitment
	s.engine.Run = s.paced
	s.executing.Lock()
	s.accounts = s.engine.State
	s.through = s.engine.Height
	s.executing.Unlock()
	s.keys.Store(new(s.engine.State.Keys()))
	return commitment
}

func (s *settler) run(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case reply := <-s.clones:
			reply <- settled{checkpoint: s.clone(), commitments: s.progress.Load().commitments}
		case job := <-s.jobs:
			if err := job(); err != nil {
				return err
			}
			s.metrics.settlementLag.Set(float64(len(s.jobs)))
		}
	}
	return nil
}

func (s *settler) publish(commitments []protocol.Commitment) {
	kept := commitments[max(0, len(commitments)-keptCommitments):]
	if old := s.progress.Swap(&progress{kept, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// add queues the next fixed block.
func (s *settler) add(ctx context.Context, block *protocol.Block) error {
	receipts := store.NewBlockReceipts(block)
	block = executablePart(block)
	verify := s.verifier.fix(block, s.spread)
	return s.later(ctx, func() (err error) {
		s.turn.Take(func() bool { return len(s.jobs) > 0 || ctx.Err() != nil }, func() { err = s.settleNext(block, verify, receipts) })
		return err
	})
}

func (s *settler) settleNext(block *protocol.Block, verify settlement.SignatureVerifier, receipts *store.BlockReceipts) error {
	start := time.Now()
	commitment, err := s.settle(block, verify, receipts)
	if err != nil {
		return fmt.Errorf("settling block %d: %w", block.Height, err)
	}
	s.keys.Store(new(s.engine.State.Keys()))
	s.verifier.settled(block.Height)
	s.metrics.settleSeconds.Observe(time.Since(start).Seconds())
	return s.publishNext(&commitment)
}

// publishNext publishes the next result, unless the group has agreed on another.
func (s *settler) publishNext(commitment *protocol.Commitment) error {
	s.comparing.Lock()
	defer s.comparing.Unlock()
	if agreed, known := s.expected[commitment.Height]; known {
		if err := compareRoots(commitment, agreed); err != nil {
			return err
		}
		delete(s.expected, commitment.Height)
	}
	s.publish(append(s.progress.Load().commitments, *commitment))
	return nil
}

// expect takes note of what the group has agreed on for a fixed block, and fails if this node has found otherwise.
func (s *settler) expect(height protocol.Height, agreed protocol.Hash) error {
	s.comparing.Lock()
	defer s.comparing.Unlock()
	if height > s.progress.Load().newest().Height {
		s.expected[height] = agreed
		return nil
	}
	own, err := s.commitment(height)
	if err != nil {
		return err
	}
	return compareRoots(&own, agreed)
}

func compareRoots(own *protocol.Commitment, agreed protocol.Hash) error {
	if store.HashCommitment(own) == agreed {
		return nil
	}
	return fmt.Errorf("%w: after block %d this node has state root %v and burn root %v, and most members have another result",
		store.ErrDiverged, own.Height, own.StateRoot, own.BurnRoot)
}

// executablePart leaves out the claims and transfers, which settlement does not look at.
// They can be two thirds of a block, and up to 24 blocks may wait to be settled.
func executablePart(block *protocol.Block) *protocol.Block {
	part := &protocol.Block{Header: block.Header}
	for _, tx := range block.Txs {
		if tx.Kind != protocol.KindClaim && tx.Kind != protocol.KindTransfer {
			part.Txs = append(part.Txs, tx)
		}
	}
	return part
}

// settle executes a block, and hands on its receipts and burns.
func (s *settler) settle(block *protocol.Block, verify settlement.SignatureVerifier, receipts *store.BlockReceipts) (protocol.Commitment, error) {
	// The verdicts come first, so that nobody waits for signatures to prove an account.
	verdicts := map[*protocol.Tx][]bool{}
	for _, tx := range block.Txs {
		if tx.Batch != nil && !s.verified.has(block.Height) {
			verdicts[tx] = verify(s.engine.State, tx)
		}
	}
	s.changing.Lock()
	err := s.execute(block, verdicts, receipts)
	if err == nil {
		s.committed = s.engine.Commit()
	}
	commitment := s.committed
	s.changing.Unlock()
	if err != nil {
		return commitment, err
	}
	return commitment, s.store.AddSettled(&commitment, receipts, s.engine.NewBurns)
}

func (s *settler) execute(block *protocol.Block, verdicts map[*protocol.Tx][]bool, receipts *store.BlockReceipts) error {
	s.executing.Lock()
	defer s.executing.Unlock()
	pause := func() {
		s.executing.Unlock()
		s.executing.Lock()
	}
	verified := func(_ *rollup.State, batch *protocol.Tx) []bool {
		pause()
		return verdicts[batch]
	}
	err := s.verified.execute(s.engine, block, verified, func(tx *protocol.Tx, receipt rollup.Receipt) {
		receipts.Observe(tx, receipt)
		if receipt.Position%receiptsPerPause == 0 {
			pause()
		}
	})
	s.through = s.engine.Height
	return err
}

// readAccounts calls read, which must be brief, with the accounts after a block and perhaps a part of the next.
func (s *settler) readAccounts(read func(*rollup.State)) (through protocol.Height) {
	s.executing.RLock()
	defer s.executing.RUnlock()
	read(s.accounts)
	return s.through
}

// clone copies the state, which counts as a change to it.
func (s *settler) clone() settlement.Checkpoint {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.executing.Lock()
	defer s.executing.Unlock()
	return s.engine.Checkpoint.Clone()
}

// await returns once a block has been settled.
func (s *settler) await(ctx context.Context, height protocol.Height) error {
	for p := s.progress.Load(); p.newest().Height < height; p = s.progress.Load() {
		if _, err := await.Receive(ctx, p.replaced); err != nil {
			return err // as it is: it is the end of the context
		}
	}
	return nil
}

// commitment returns the result for a block that was settled lately.
func (s *settler) commitment(height protocol.Height) (protocol.Commitment, error) {
	p := s.progress.Load()
	first := p.commitments[0].Height
	last := p.newest().Height
	if height < first || height > last {
		return protocol.Commitment{}, fmt.Errorf("settlement holds the results for blocks %d to %d, not %d", first, last, height)
	}
	return p.commitments[height-first], nil
}

// checkpoint returns a copy of the rollup's state, without waiting for the queue.
func (s *settler) checkpoint(ctx context.Context) (settled, error) {
	reply := make(chan settled, 1)
	if err := await.Send(ctx, s.clones, reply); err != nil {
		return settled{}, err // as it is: it is the end of the context
	}
	return <-reply, nil
}

// settled is the settler's state, as it is lent or restored.
type settled struct {
	checkpoint  settlement.Checkpoint
	stored      *image.Stored         // what that was read from, or nil
	commitments []protocol.Commitment // up to the checkpoint's
}

// marked is the settler's part of a snapshot.
type marked struct {
	*image.Capture
	commitments []protocol.Commitment
}

// mark captures the state after exactly the blocks that have been added.
func (s *settler) mark(ctx context.Context, capture func(*image.Image) *image.Capture) (<-chan marked, error) {
	reached := make(chan marked, 1)
	return reached, s.later(ctx, func() error {
		s.changing.Lock()
		defer s.changing.Unlock()
		reached <- marked{capture(s.image), s.progress.Load().commitments}
		return nil
	})
}

// restore starts again from a snapshot, once it has hashed the state itself.
func (s *settler) restore(ctx context.Context, from settled) error {
	done := make(chan struct{})
	err := s.later(ctx, func() error {
		if s.startFrom(from.checkpoint, from.stored) != from.commitments[len(from.commitments)-1] {
			return fmt.Errorf("the snapshot's state does not have the roots that it claims for block %d", from.checkpoint.Height)
		}
		if err := s.store.Results.Compare(from.find); err != nil {
			return err // as it is: it says what differs, or which file failed
		}
		if err := s.store.ExpectSettled(&from.commitments[len(from.commitments)-1], s.engine.State); err != nil {
			return err // as it is: it says what differs, or which file failed
		}
		s.publish(from.commitments)
		close(done)
		return nil
	})
	if err == nil {
		_, err = await.Receive(ctx, done)
	}
	return err // as it is: it is the end of the context
}

// find returns one of the results that a snapshot holds.
func (s *settled) find(height protocol.Height) (protocol.Commitment, bool) {
	i := slices.IndexFunc(s.commitments, func(c protocol.Commitment) bool { return c.Height == height })
	if i < 0 {
		return protocol.Commitment{}, false
	}
	return s.commitments[i], true
}
