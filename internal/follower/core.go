package follower

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrDiverged means that the base chain contradicts what the follower computed
// or what it was promised. The follower halts, since its answers would be wrong.
var ErrDiverged = errors.New("the follower and the base chain disagree")

// Core is a follower without its sockets, clock or files: blocks and reorgs go
// in, and answers come out. One goroutine calls Extend, Rewind, Checkpoint and
// Close, while any number of others call Check or ask questions.
type Core struct {
	genesis  *account.Genesis
	run      parallel.Runner
	checking parallel.Runner // for Check
	progress atomic.Pointer[Progress]
	numbered atomic.Pointer[numbered]
	verdicts verdicts
	// inherited is the checkpoint that a stand-in started from, and otherwise nil.
	inherited *origin

	// Only the goroutine that feeds the Core uses these.
	anchor   protocol.Header   // of the final block
	recent   []*protocol.Block // the blocks above it
	receipts []pending         // on their way into the history,
	records  []history.Record  // and room for what they become

	mu       sync.RWMutex
	history  *history.History // nil once the Core is closed or has failed
	final    *settlement.Engine
	settled  protocol.Commitment // of final
	posted   *rollup.State       // after tip
	tip      protocol.Header
	incoming map[protocol.Key]protocol.Amount // the deposits that wait in posted
}

// Progress is how far a Core has got. Its tip never gets lower: after a reorg or
// a restart it stays as it was until the chain has been replayed to that height.
type Progress struct {
	Tip       protocol.Header // whose Settled the Core has computed too
	Position  protocol.Position
	Replaying bool
	Closed    bool // the Core answers nothing any more
	// Outdated is closed when there is a newer Progress.
	Outdated chan struct{}
}

// NewCore starts from a checkpoint, with the history that was opened from it; or
// from the genesis, if that is nil. It takes over both, unless it fails.
func NewCore(genesis *account.Genesis, from *Checkpoint, past *history.History, run parallel.Runner) (*Core, error) {
	c := emptyCore(genesis, past, run)
	if from != nil {
		c.final = settlement.NewEngine(from.final, run)
		c.settled, c.anchor, c.verdicts.forged = c.final.Commit(), from.anchor, from.verdicts
		if from.tip.Settled != c.settled {
			return nil, fmt.Errorf("%w: the checkpoint's state does not have its header's roots", history.ErrDamaged)
		}
		if c.inherited = from.inherited; c.inherited != nil {
			past.StartAt(c.inherited.Height, c.inherited.Position)
		}
		return c, c.start(from.tip, from.position)
	}
	c.final = settlement.NewEngine(settlement.Genesis(genesis), run).KeepBurns()
	c.settled = c.final.Commit()
	c.anchor = bridge.New(genesis, c.settled, &bridge.Bits{}).Head()
	draft, err := past.Begin(&c.anchor)
	if err == nil {
		err = draft.Commit()
	}
	if err != nil {
		return nil, err
	}
	return c, c.start(c.anchor, 0)
}

func emptyCore(genesis *account.Genesis, past *history.History, run parallel.Runner) *Core {
	return &Core{genesis: genesis, run: run, checking: run, history: past, verdicts: verdicts{forged: map[protocol.BatchRef][]bool{}}}
}

// start puts the Core at its final block, replaying until it is as high as tip.
func (c *Core) start(tip protocol.Header, position protocol.Position) error {
	c.progress.Store(&Progress{Tip: tip, Position: position, Outdated: make(chan struct{})})
	return c.Rewind(c.anchor.Height)
}

// Progress answers at once, whatever the Core is busy with.
func (c *Core) Progress() *Progress { return c.progress.Load() }

// Resume says where a subscription must start: the next height, and the hashes
// below it, newest first. Only the goroutine that feeds the Core may call it.
func (c *Core) Resume() (next protocol.Height, known []protocol.Hash) {
	for _, block := range slices.Backward(c.recent) {
		known = append(known, block.Hash())
	}
	known = append(known, c.anchor.Hash())
	return c.tip.Height + 1, known[:min(len(known), int(c.genesis.Params.Depths.Reorg)+1)]
}

// Extend executes the next block, and settles the one that it makes final. After
// an error the Core can only be closed.
func (c *Core) Extend(block *protocol.Block) error {
	if block.Height != c.tip.Height+1 || block.Parent != c.tip.Hash() {
		return fmt.Errorf("%w: block %d does not follow block %d, %v", ErrDiverged, block.Height, c.tip.Height, c.tip.Hash())
	}
	c.Check(block) // readers need not wait for this
	c.recent = append(c.recent, executable(block))
	return c.change(func() error {
		// The two tiers share nothing that changes, and each has steps that take only one core.
		tiers := [...]func(*protocol.Block) error{c.post, c.settle}
		var failures [len(tiers)]error
		c.run(len(tiers), func(i int) { failures[i] = tiers[i](block) })
		return cmp.Or(failures[1], failures[0])
	})
}

// Rewind drops the blocks above height. After an error the Core can only be closed.
func (c *Core) Rewind(height protocol.Height) error {
	if height < c.anchor.Height {
		return fmt.Errorf("%w: a reorg to height %d reaches below the final block %d (P4)", ErrDiverged, height, c.anchor.Height)
	}
	c.recent = slices.Clone(c.recent[:min(protocol.Height(len(c.recent)), height-c.anchor.Height)])
	c.mu.Lock()
	posted, tip := c.final.State.Clone(), c.anchor
	c.mu.Unlock()
	for _, block := range c.recent {
		settlement.ExecuteBlock(posted, block, c.judge, nil)
		tip = block.Header
	}
	incoming := map[protocol.Key]protocol.Amount{}
	for entry := range posted.Waiting() {
		if entry.Request.Kind == protocol.KindDeposit {
			incoming[entry.Request.To] += entry.Request.Amount
		}
	}
	return c.change(func() error {
		c.posted, c.tip, c.incoming = posted, tip, incoming
		return c.history.Rewind(tip.Height)
	})
}

// Close waits for the readers, and turns later ones away. The caller then
// closes the history.
func (c *Core) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history = nil
	last := *c.Progress()
	last.Closed, last.Outdated = true, make(chan struct{})
	close(c.progress.Swap(&last).Outdated)
}

// change shows readers all of an update or, if it fails, nothing ever again.
func (c *Core) change(update func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := update(); err != nil {
		c.history = nil
		return err
	}
	c.numbered.Store(&numbered{c.tip.Height, c.posted.Keys()})
	old := c.Progress()
	next := &Progress{Tip: c.tip, Position: c.posted.Position(), Outdated: make(chan struct{})}
	if c.tip.Height < old.Tip.Height {
		next.Tip, next.Position, next.Replaying = old.Tip, old.Position, true
	}
	c.progress.Store(next)
	close(old.Outdated)
	return nil
}

// settle brings the final state up to what the tip records, and compares the two.
func (c *Core) settle(tip *protocol.Block) (err error) {
	recorded := tip.Settled
	if recorded.Height != c.genesis.Params.Eligible(tip.Height) {
		return fmt.Errorf("%w: block %d records the settlement of block %d", ErrDiverged, tip.Height, recorded.Height)
	}
	if recorded.Height > c.anchor.Height {
		block := c.recent[0]
		if c.settled, err = c.final.Settle(block, c.judge, nil); err != nil {
			return err
		}
		c.anchor, c.recent = block.Header, slices.Delete(c.recent, 0, 1)
		c.verdicts.forgetUpTo(c.settled.Batch)
	}
	if recorded.Height == c.anchor.Height && recorded != c.settled {
		return fmt.Errorf("%w (P6): block %d records %+v, and the follower computed %+v", ErrDiverged, tip.Height, recorded, c.settled)
	}
	return nil
}

// executable copies what execution needs of a block. The original is one buffer,
// which when full of claims is over 50 MB, and too much to hold for 64 blocks.
func executable(block *protocol.Block) *protocol.Block {
	kept := &protocol.Block{Header: block.Header}
	for _, tx := range block.Txs {
		if tx.Kind == protocol.KindClaim || tx.Kind == protocol.KindTransfer {
			continue
		}
		bare := *tx
		if bare.Encoded = nil; tx.Batch != nil {
			batch := *tx.Batch
			batch.Ops, bare.Batch = slices.Clone(batch.Ops), &batch
		}
		kept.Txs = append(kept.Txs, &bare)
	}
	return kept
}

// Fallback returns the fallback batch that the next block would take, or nil. It
// names the newest overdue entry, and so processes all the older ones too.
func (c *Core) Fallback() *protocol.Tx {
	c.mu.RLock()
	defer c.mu.RUnlock()
	clock, due := c.posted.NewestWaiting(c.genesis.Params.Overdue(c.tip.Height + 1))
	if !due || c.Progress().Replaying {
		return nil
	}
	return protocol.NewFallback(c.genesis.Chain, clock)
}
