package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/txindex"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxUnindexed is how many fixed blocks may wait for the index before the chain does.
	// The chain remembers a block for 24 more once it is fixed, and a reorg fixes up to 8
	// at once, so an index that is keeping up has each block before the chain forgets it.
	MaxUnindexed = 16
	// burnsPerBatch bounds the memory of one write to the index.
	burnsPerBatch = 64 << 10
	// maxBurnsBehind is more than blocks can burn while they wait for the index. An index
	// that is further behind is catching up, and takes a batch at a time between blocks.
	maxBurnsBehind = 32 * burnsPerBatch
	// indexPoll is how often an idle indexer looks for damage, and for blocks that the backfiller has fetched.
	indexPoll = 250 * time.Millisecond
	// flushPause keeps frequent snapshots from making as many small files in the index.
	flushPause = 30 * time.Second
)

// ErrIndexBehind sends a caller to another node.
var ErrIndexBehind = protocol.Unavailable.With("this node is still indexing old blocks")

// FirstAnswers is the part of the index that Submit needs. *txindex.Index and *txindex.Memory provide it.
type FirstAnswers interface {
	Reach() txindex.Reach
	AddBlock(*txindex.Block) error
	FindRequest(protocol.Hash) (at chain.Inclusion, found bool, through protocol.Height, err error)
	FindPayout(protocol.BurnIndex) (payout txindex.Payout, found bool, through protocol.Height, err error)
}

// Indexer brings the index up to the fixed block and the burn log, on a goroutine of its own.
//
// While the index is keeping up it takes blocks from held, and the chain waits if that
// is full. An index that is further behind, as after a snapshot or damage, reads the
// archive, and holds nothing up: the node goes on, and sends elsewhere the callers who need it.
type Indexer struct {
	store   *Store
	answers FirstAnswers
	disk    *txindex.Index // the same, but nil in a simulation
	wake    chan struct{}

	mutex   sync.Mutex
	held    []*txindex.Block // the newest fixed blocks that the index lacks; consecutive
	moved   chan struct{}    // closed, and replaced, whenever the index's reach changes
	flushed time.Time
}

func newIndexer(s *Store, disk *txindex.Index, standIn FirstAnswers) *Indexer {
	x := &Indexer{
		store:   s,
		answers: disk,
		disk:    disk,
		wake:    make(chan struct{}, 1),
		moved:   make(chan struct{}),
	}
	if disk == nil {
		x.answers = cmp.Or[FirstAnswers](standIn, &txindex.Memory{})
	}
	return x
}

// add takes the next fixed block.
func (x *Indexer) add(ctx context.Context, block *protocol.Block) error {
	if block.Height <= x.answers.Reach().Height { // the log is being replayed
		return nil
	}
	if err := x.AwaitRoom(ctx); err != nil {
		return err
	}
	extract := txindex.Extract(block)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := len(x.held)
	switch {
	case count > 0 && x.held[count-1].Height+1 != block.Height: // a snapshot came between
		x.held = nil
	case count == MaxUnindexed:
		x.held = slices.Delete(x.held, 0, 1)
	}
	x.held = append(x.held, extract)
	await.Wake(x.wake)
	return nil
}

// AwaitRoom returns once add would not wait.
func (x *Indexer) AwaitRoom(ctx context.Context) error {
	for {
		full, moved := x.Full()
		if !full {
			return nil
		}
		if _, err := await.Receive(ctx, moved); err != nil {
			return err // as it is: it is the end of the context
		}
	}
}

// Full reports whether add would wait, and returns a channel that is closed when that may have changed.
func (x *Indexer) Full() (full bool, moved <-chan struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.held) == MaxUnindexed && x.held[0].Height <= x.answers.Reach().Height+1, x.moved
}

// NextMove returns a channel that is closed when the index's reach next changes.
func (x *Indexer) NextMove() <-chan struct{} {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.moved
}

// announce lets go of the blocks that the index has, and wakes those who wait for it.
func (x *Indexer) announce() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	reach := x.answers.Reach()
	x.held = slices.DeleteFunc(x.held, func(block *txindex.Block) bool { return block.Height <= reach.Height })
	close(x.moved)
	x.moved = make(chan struct{})
}

// Run indexes whatever comes, and makes a damaged index again.
func (x *Indexer) Run(ctx context.Context) error {
	poll := time.NewTicker(indexPoll)
	defer poll.Stop()
	for ctx.Err() == nil {
		busy, err := x.step()
		if err != nil {
			return fmt.Errorf("indexing: %w", err)
		}
		x.observe()
		if busy {
			continue
		}
		select {
		case <-ctx.Done():
		case <-x.wake:
		case <-poll.C:
		}
	}
	return nil
}

// step does a bounded piece of work, and reports whether it found any.
func (x *Indexer) step() (busy bool, err error) {
	if x.disk == nil {
		return x.addBlock()
	}
	if x.disk.Damaged() {
		defer x.announce()
		return true, x.disk.Reset()
	}
	if err := x.store.Burns.syncIfDue(); err != nil {
		return false, err
	}
	addedBurns, err := x.addBurns()
	if err == nil {
		busy, err = x.addBlock()
	}
	if errors.Is(err, txindex.ErrDamaged) {
		return true, nil
	}
	return busy || addedBurns, err
}

// addBlock indexes the next block, if it is fixed and at hand.
func (x *Indexer) addBlock() (added bool, err error) {
	block := x.find(x.answers.Reach().Height + 1)
	if block == nil {
		return false, nil
	}
	if err := x.answers.AddBlock(block); err != nil {
		return false, fmt.Errorf("adding block %d: %w", block.Height, err)
	}
	x.announce()
	return true, nil
}

func (x *Indexer) find(height protocol.Height) *txindex.Block {
	x.mutex.Lock()
	i := slices.IndexFunc(x.held, func(block *txindex.Block) bool { return block.Height == height })
	if i >= 0 {
		defer x.mutex.Unlock()
		return x.held[i]
	}
	x.mutex.Unlock()
	fixed := x.store.History.fixedBlocks()
	if height > fixed.Fixed.Height {
		return nil
	}
	block, err := fixed.Block(height)
	if err != nil { // the backfiller has been told
		return nil
	}
	return txindex.Extract(block)
}

// addBurns lists the burns that the burn log has gained.
func (x *Indexer) addBurns() (added bool, err error) {
	goal := x.store.Burns.Size()
	from := x.disk.Reach().Burns
	if goal > from+maxBurnsBehind {
		goal = from + burnsPerBatch
	}
	for from < goal {
		burns, err := x.store.Burns.Read(from, int(min(goal-from, burnsPerBatch)))
		if err != nil || len(burns) == 0 { // the log is damaged, and is being made again
			break
		}
		listed := make([]txindex.Burn, len(burns))
		for i := range burns {
			listed[i] = txindex.Burn{Index: from, Sender: burns[i].Sender, Recipient: burns[i].Recipient, Exit: burns[i].Exit}
			from++
		}
		if err := x.disk.AddBurns(listed); err != nil {
			return false, fmt.Errorf("adding the burns below %d: %w", from, err)
		}
		x.announce()
		added = true
	}
	return added, nil
}

// flush shortens the catching up after a crash. The index can be made again from the
// archive, so nothing waits for it.
func (x *Indexer) flush() {
	x.mutex.Lock()
	due := time.Since(x.flushed) > flushPause
	if due {
		x.flushed = time.Now()
	}
	x.mutex.Unlock()
	if due {
		_ = x.disk.Flush() // the index notes its own failures, and step deals with them
	}
}

// provable returns how many burns the node can both list and prove.
func (x *Indexer) provable() protocol.BurnIndex {
	return min(x.disk.Reach().Burns, x.store.Burns.Size())
}

func (x *Indexer) observe() {
	v := x.store.History.fixedBlocks()
	metrics := x.store.metrics
	metrics.unindexedBlocks.Set(float64(v.Fixed.Height.Minus(x.answers.Reach().Height)))
	if x.disk != nil {
		final := v.Tip.Settled.Burns
		metrics.unindexedBurns.Set(float64(final - min(final, x.provable())))
	}
}

// WhyNotReady says why some callers must be sent to another node, or is empty if none must.
func (x *Indexer) WhyNotReady() string {
	v := x.store.History.fixedBlocks()
	indexed := x.disk.Reach().Height
	if !x.disk.Damaged() && indexed < x.store.genesis.Params.Eligible(v.Tip.Height) {
		return fmt.Sprintf("indexing old blocks, at %d of %d", indexed, v.Fixed.Height)
	}
	return x.whyNoBurns()
}

// whyNoBurns says why the node cannot list and prove every final burn, or is empty if it can.
func (x *Indexer) whyNoBurns() string {
	v := x.store.History.fixedBlocks()
	provable := x.provable()
	switch {
	case x.disk.Damaged():
		return "its index is damaged"
	case provable < v.Tip.Settled.Burns && !x.listsSoon(&v.Tip):
		return fmt.Sprintf("indexing old burns, at %d of %d", provable, v.Tip.Settled.Burns)
	}
	return ""
}

// listsSoon reports whether the index, if it lacks some of a tip's burns, is only a step
// behind. That happens while settlement is so late that each block waits for it.
func (x *Indexer) listsSoon(tip *protocol.Header) bool {
	v := x.store.History.fixedBlocks()
	return x.store.Burns.Size() >= tip.Settled.Burns && x.disk.Reach().Burns >= v.Fixed.Settled.Burns
}

// FindOldRequest looks in the blocks up to forgotten, and fails if it cannot be sure.
func (x *Indexer) FindOldRequest(id protocol.Hash, forgotten protocol.Height) (chain.Inclusion, bool, error) {
	at, found, through, err := x.answers.FindRequest(id)
	if err != nil || !x.IsLinked() || !found && through < forgotten {
		return chain.Inclusion{}, false, ErrIndexBehind
	}
	return at, found, nil
}

// FindOldPayout is FindOldRequest for a burn that the nullifiers say is paid.
func (x *Indexer) FindOldPayout(burn protocol.BurnIndex, forgotten protocol.Height) (txindex.Payout, bool, error) {
	payout, found, through, err := x.answers.FindPayout(burn)
	if err != nil || !x.IsLinked() || !found && through < forgotten {
		return txindex.Payout{}, false, ErrIndexBehind
	}
	return payout, found, nil
}

// IsLinked reports whether the index, which was made from this node's blocks, can be believed.
func (x *Indexer) IsLinked() bool { return x.store.History.isLinked() }

// Lists returns the lists of unpaid burns.
func (x *Indexer) Lists() BurnLists { return x.disk }

// BurnLists is the part of *txindex.Index that lists burns.
type BurnLists interface {
	Exits(recipient protocol.Key, limit int) (txindex.Page, error)
	Burns(recipient protocol.Key, from protocol.BurnIndex, limit int) (txindex.Page, error)
	BurnsBy(sender protocol.AccountIndex, recipient protocol.Key, from protocol.BurnIndex, limit int) (txindex.Page, error)
}
