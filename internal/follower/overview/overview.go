// Package overview boils the chain down to what the explorer draws: a few counts
// for each recent block, the forks that reorgs left behind, the shape of the
// queue, and where the locked money is.
//
// The follower pays one pass over each block's list of transactions for it, and
// never looks inside a batch. The queue, which may hold millions of entries, is
// known by one tally for each block. Readers share an immutable view, so no
// number of them holds up a block.
package overview

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	keptBlocks = 128
	keptForks  = 8
)

// Books is what a follower knows at one block that the header does not say.
// Its tallies never change.
type Books struct {
	Waiting      Queue             // after the posted batches
	FinalWaiting Queue             // after the final ones
	Burned       protocol.Amount   // by the posted batches
	Position     protocol.Position // after them
	Declined     uint32            // requests that failed in the batches of this block alone
}

// Tracker follows the chain. One goroutine calls Add, and any may call Overview.
type Tracker struct {
	params protocol.Params
	blocks []block
	forks  []*kestrelv1.Fork
	shown  atomic.Pointer[view]
}

type block struct {
	hash    string
	fork    uint64
	summary *kestrelv1.BlockSummary
}

// view is the chain at one tip.
type view struct {
	tip    protocol.Header
	blocks []block
	forks  []*kestrelv1.Fork
	totals func() (*kestrelv1.QueueSummary, *kestrelv1.Money)
}

// New returns a Tracker that has seen no block.
func New(params protocol.Params) *Tracker { return &Tracker{params: params} }

// Add takes a block that the follower has executed, with its books before and
// after. A block at a height that it has had already replaces the ones from there up.
func (t *Tracker) Add(next *protocol.Block, before, after Books) *kestrelv1.BlockSummary {
	summary := summarize(next, before.Waiting, after)
	t.Recall(&next.Header, summary)

	// The follower takes a reorg's blocks one by one, but the chain was never shorter.
	if shown := t.shown.Load(); shown != nil && next.Height < shown.tip.Height {
		return summary
	}
	tip := next.Header // a copy, so that the view does not keep the block's body alive
	t.shown.Store(&view{tip: tip, blocks: t.blocks, forks: t.forks, totals: sync.OnceValues(func() (*kestrelv1.QueueSummary, *kestrelv1.Money) {
		return summarizeQueue(after.Waiting, t.params.Deadline), countMoney(&tip, after)
	})})
	return summary
}

// Recall takes what Add returned before a restart. It is shown after the next Add.
func (t *Tracker) Recall(next *protocol.Header, summary *kestrelv1.BlockSummary) {
	if at := slices.IndexFunc(t.blocks, func(b block) bool { return b.summary.Height >= uint64(next.Height) }); at >= 0 {
		t.abandon(t.blocks[at:], next.Fork)
		t.blocks = t.blocks[:at]
	}
	t.blocks = appendKeeping(t.blocks, block{hash: next.Hash().String(), fork: next.Fork, summary: summary}, keptBlocks)
}

func (t *Tracker) abandon(orphans []block, reorgs uint64) {
	if reorgs <= orphans[len(orphans)-1].fork {
		return // no reorg: the follower is rebuilding its disk from the same blocks
	}
	fork := &kestrelv1.Fork{Number: reorgs, Blocks: summaries(orphans)}
	t.forks = appendKeeping(t.forks, fork, keptForks)
}

// appendKeeping returns a new list, since views share the old one.
func appendKeeping[Item any](list []Item, item Item, most int) []Item {
	return slices.Concat(list[max(0, len(list)+1-most):], []Item{item})
}

func summaries(blocks []block) []*kestrelv1.BlockSummary {
	list := make([]*kestrelv1.BlockSummary, len(blocks))
	for i := range blocks {
		list[i] = blocks[i].summary
	}
	return list
}

// Overview describes the tip to a caller that has seen the block with the hash
// after. The parts of the answer are shared, and must not be changed.
func (t *Tracker) Overview(after string) (*kestrelv1.GetOverviewResponse, error) {
	shown := t.shown.Load()
	if shown == nil {
		return nil, protocol.Unavailable.With("the follower has not had a block yet")
	}
	answer := &kestrelv1.GetOverviewResponse{Tip: rpc.Header(&shown.tip)}
	answer.Queue, answer.Money = shown.totals()
	known := slices.IndexFunc(shown.blocks, func(b block) bool { return b.hash == after && b.fork == shown.tip.Fork })
	answer.Continued = known >= 0
	if !answer.Continued {
		answer.Forks = shown.forks
	}
	answer.Blocks = summaries(shown.blocks[known+1:])
	return answer, nil
}
