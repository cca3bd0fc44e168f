package machine

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The producer's policy for batches, in blocks' worth of them. journal/decisions/057 has the reasons.
const (
	// Beyond this, a block gives batches half of their share. An honest rush gets here after any hiccup (journal/decisions/192).
	throttleUnverified = 2
	// Beyond these it gives them an eighth, since the costliest batches weigh about eight times their size.
	throttleUnsettled = int(protocol.MaxReorgDepth) + 8 // weighed; 41 full blocks are always unsettled
	throttleLag       = 12                              // fixed blocks that wait; at 24 the chain does
	// Beyond this it gives them nothing. One core verifies so much within 64 blocks.
	stopUnverified = 4

	// What an operation weighs beyond its size, in bytes of payments. An advance is tiny
	// and takes time all the same, a burn goes to disk, and no honest sequencer posts a forgery.
	advanceWeight = 16
	burnWeight    = 700
	forgeryWeight = 700
)

// verifier checks a batch's signatures as soon as a block takes it, which leaves 64 blocks
// for that instead of 24, and tells the producer while there is still time to slow down.
//
// A verdict holds on every fork, so it is kept by the batch's ID. A batch in block h can
// name only accounts that deposits up to h-64 opened, and block h could not be made until
// that one was settled. So the keys of the newest settled block are always new enough. An
// index beyond them may get either verdict: execution refuses it before it asks.
type verifier struct {
	keys func() rollup.Keys // of the newest settled block
	turn parallel.Turn      // only verifyPosted touches it

	mutex    sync.Mutex
	fixed    []*protocol.Block // those that are not yet settled, oldest first
	verdicts map[protocol.Hash]*verdict
	// trusted are blocks that an earlier run of this node verified.
	trusted verifiedRange
	// Only a hostile sequencer posts a forgery, so for a while after one more are expected.
	suspectUntil atomic.Uint64 // a height
}

type verdict struct {
	height protocol.Height // where its batch was last seen; it is forgotten when that block is settled
	done   chan struct{}   // closed once the rest is set
	forged []bool          // nil for none
	weight int
}

func newVerifier(keys func() rollup.Keys) *verifier {
	return &verifier{keys: keys, verdicts: map[protocol.Hash]*verdict{}}
}

// verifyPosted returns the part of a node that verifies batches as they come. It must
// be called before any block is settled.
func (m *Machine) verifyPosted() func(context.Context) error {
	v := m.settler.verifier
	v.trusted = m.settler.verified
	return func(ctx context.Context) error {
		for ctx.Err() == nil {
			now := m.view.Load()
			replaced := now.Replaced
			height, batches := v.oldestUnverified(now)
			if len(batches) == 0 {
				_, _ = await.Receive(ctx, replaced) // the loop's condition sees the end of ctx
				continue
			}
			blocksBehind := func() int { return int(m.view.Load().Tip.Height.Minus(height)) }
			run := m.behindBlocks(m.workers.Spread(m.genesis.Params.BlockTime, blocksBehind))
			v.turn.Take(func() bool { return blocksBehind() > 0 || ctx.Err() != nil }, func() { v.verify(run, height, batches) })
		}
		return nil
	}
}

// behindBlocks returns a Runner that begins no job while a block is being made. A block of forgeries
// keeps every worker busy for seconds, and Go gives no priority to the next block, nor to the sending
// of its header (journal/bugs/N382).
func (m *Machine) behindBlocks(run parallel.Runner) parallel.Runner {
	return func(n int, job func(i int)) {
		run(n, func(i int) {
			m.making.RLock()
			m.making.RUnlock() //lint:ignore SA2001 only the wait is wanted
			job(i)
		})
	}
}

// leadingBatches returns the batches of a block, which a producer puts first, but for the fallback that a late one needs.
func leadingBatches(block *protocol.Block) []*protocol.Tx {
	leading := block.Txs
	if end := slices.IndexFunc(leading, func(tx *protocol.Tx) bool { return tx.Batch == nil && !tx.IsFallback() }); end >= 0 {
		leading = leading[:end]
	}
	if slices.ContainsFunc(leading, (*protocol.Tx).IsFallback) {
		return slices.DeleteFunc(slices.Clone(leading), (*protocol.Tx).IsFallback)
	}
	return leading
}

// unsettled returns the blocks up to a view's tip that are not settled. The caller holds the mutex.
func (v *verifier) unsettled(now *View) []*protocol.Block {
	blocks := slices.Clone(v.fixed)
	for _, block := range now.Recent {
		// More may have been fixed since the view was made.
		if len(blocks) == 0 || block.Height > blocks[len(blocks)-1].Height {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// oldestUnverified returns the batches of the first block with one that nobody has begun to verify.
func (v *verifier) oldestUnverified(now *View) (height protocol.Height, batches []*protocol.Tx) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, block := range v.unsettled(now) {
		for _, batch := range leadingBatches(block) {
			known := v.verdicts[batch.ID]
			if known != nil {
				known.height = block.Height // a reorg may have moved it
			} else if batches == nil && !v.trusted.has(block.Height) {
				height = block.Height
				batches = leadingBatches(block)
			}
		}
	}
	return height, batches
}

// verify returns a verdict for each batch. Those that another goroutine began may not be done yet.
func (v *verifier) verify(run parallel.Runner, height protocol.Height, batches []*protocol.Tx) (verdicts []*verdict) {
	var fresh []*protocol.Tx
	var begun []*verdict
	v.mutex.Lock()
	for _, batch := range batches {
		if v.verdicts[batch.ID] == nil {
			v.verdicts[batch.ID] = &verdict{height: height, done: make(chan struct{})}
			fresh = append(fresh, batch)
			begun = append(begun, v.verdicts[batch.ID])
		}
		verdicts = append(verdicts, v.verdicts[batch.ID])
	}
	v.mutex.Unlock()
	if len(fresh) == 0 {
		return verdicts
	}
	find := settlement.FindForgeries
	if uint64(height) < v.suspectUntil.Load() {
		find = settlement.FindLikelyForgeries
	}
	for i, forged := range find(run, v.keys(), fresh) {
		begun[i].weight = weigh(fresh[i], forged)
		if slices.Contains(forged, true) {
			begun[i].forged = forged
			v.suspectUntil.Store(uint64(height + protocol.FinalityDepth))
		}
		close(begun[i].done)
	}
	return verdicts
}

// weigh estimates the work of settling a batch, as the size of a batch of payments that takes as much.
func weigh(batch *protocol.Tx, forged []bool) int {
	weight := len(batch.Encoded)
	for _, op := range batch.Batch.Ops.All() {
		switch op.Kind {
		case protocol.KindAdvance:
			weight += advanceWeight
		case protocol.KindBurn:
			weight += burnWeight
		}
	}
	for _, isForged := range forged {
		if isForged {
			weight += forgeryWeight
		}
	}
	return weight
}

// fix notes the next fixed block, and returns the SignatureVerifier for settling it. That verifies
// with run whatever has not been yet.
func (v *verifier) fix(block *protocol.Block, run parallel.Runner) settlement.SignatureVerifier {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.fixed = append(v.fixed, block)
	// Together they keep more cores busy than one at a time.
	verifyAll := sync.OnceFunc(func() { v.verify(run, block.Height, leadingBatches(block)) })
	return func(_ *rollup.State, batch *protocol.Tx) []bool {
		verifyAll()
		verdict := v.verify(run, block.Height, []*protocol.Tx{batch})[0]
		<-verdict.done
		return verdict.forged
	}
}

// settled forgets the blocks up to a height, and their batches' orphaned rivals too.
func (v *verifier) settled(height protocol.Height) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.fixed = slices.DeleteFunc(v.fixed, func(block *protocol.Block) bool { return block.Height <= height })
	maps.DeleteFunc(v.verdicts, func(_ protocol.Hash, verdict *verdict) bool { return verdict.height <= height })
}

// backlog is the work that the batches on the chain still owe.
type backlog struct {
	unverified int // bytes
	unsettled  int // weight, or bytes until that is known
	lag        int // fixed blocks
}

func (v *verifier) backlog(now *View) backlog {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	owed := backlog{lag: len(v.fixed)}
	for _, block := range v.unsettled(now) {
		for _, batch := range leadingBatches(block) {
			if verdict := v.verdicts[batch.ID]; verdict != nil && await.IsClosed(verdict.done) {
				owed.unsettled += verdict.weight
				continue
			}
			owed.unsettled += len(batch.Encoded)
			if !v.trusted.has(block.Height) {
				owed.unverified += len(batch.Encoded)
			}
		}
	}
	return owed
}

// batchBytes returns the room for batches in the next block, or 0 for all that the rules
// allow. It is the producer's policy: every node accepts a block with more or less.
func (b backlog) batchBytes(params *protocol.Params) int {
	share := int(params.Space.BatchBytes)
	switch {
	case b.unverified > stopUnverified*share:
		return 1 // no batch is so small
	case b.unsettled > throttleUnsettled*share, b.lag > throttleLag:
		return min(max(share/8, protocol.MaxBatchSize), share)
	case b.unverified > throttleUnverified*share:
		return min(max(share/2, protocol.MaxBatchSize), share)
	}
	return 0
}
