package store

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// replayPeriod is how long the archive is executed, before peers are tried again.
const replayPeriod = 30 * time.Second

// Replayer executes the archive from the genesis, and keeps the burns and receipts that fall in gaps.
// It takes one core, and a second copy of the rollup's accounts.
type Replayer struct {
	store  *Store
	keeper *ReceiptFetcher

	state  *rollup.State // after height; nil until block 1 is at hand
	height protocol.Height
}

func (r *Replayer) forget() {
	r.state = nil
	r.height = 0
}

// Turn executes blocks for a while. It fails only if the burn log's disk does.
func (r *Replayer) Turn(ctx context.Context, forReceipts bool) (headway, error) {
	s := r.store
	if r.state != nil && !r.gapIsAhead() {
		r.forget()
	}
	for began := time.Now(); time.Since(began) < replayPeriod && ctx.Err() == nil; {
		blocks := s.History.fixedBlocks()
		if r.height >= blocks.Fixed.Height {
			return resting, nil
		}
		block, err := blocks.Block(r.height + 1)
		if err != nil { // the backfiller has been told
			return resting, nil
		}
		if r.state == nil {
			s.log.Warn("no peer can give some old burns or receipts, so they are being made again from the archive", "receipts", s.Receipts.Missing())
			r.state = rollup.New(s.genesis)
		}
		if forReceipts {
			s.Receipts.Executing.Store(true)
			s.metrics.receiptsRebuilt.Set(float64(block.Height))
		}
		made, err := r.execute(block)
		if err != nil {
			return resting, err
		}
		err = errors.Join(
			r.keeper.keep(s.Receipts.ByPosition, uint64(made.firstPosition), made.all),
			r.keeper.keep(s.Receipts.ByQueueIndex, uint64(made.firstIndex), made.queued),
		)
		if err != nil {
			s.log.Warn("cannot keep old receipts", "error", err)
		}
		if !r.gapIsAhead() {
			return resting, nil
		}
	}
	return advancing, nil
}

// execute keeps a block's burns, and returns its receipts.
func (r *Replayer) execute(block *protocol.Block) (*BlockReceipts, error) {
	first := r.state.BurnCount()
	var burns []protocol.Burn
	r.state.OnBurn(func(burn protocol.Burn) { burns = append(burns, burn) })
	made := NewBlockReceipts(block)
	settlement.ExecuteBlock(r.state, block, settlement.CheckSignatures(parallel.Serial), made.Observe)
	r.state.Pack(parallel.Serial)
	made.locateOps()
	r.height++
	if from, to := r.store.Burns.gap(); from == to {
		return made, nil
	}
	return made, r.store.Burns.fill(first, burns)
}

// gapIsAhead reports whether executing further would fill what is needed first. Claims need the burn log.
func (r *Replayer) gapIsAhead() bool {
	s := r.store
	if from, to := s.Burns.gap(); from != to {
		return r.state.BurnCount() <= from
	}
	return s.Receipts.ByPosition.Lacks(receipts.Range{From: uint64(r.state.Position()), To: math.MaxUint64}) ||
		s.Receipts.ByQueueIndex.Lacks(receipts.Range{From: uint64(r.state.Processed().Length), To: math.MaxUint64})
}
