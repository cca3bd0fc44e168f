package base

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
)

const (
	// receiptsPerSync keeps a large sync from holding up a log on the same disk. It is
	// also the most that a crash makes a node check again.
	receiptsPerSync = 256 << 10
	// fruitlessPeriod is how long is spent on pieces that no peer can give, before the
	// archive has its turn.
	fruitlessPeriod = 3 * time.Second
)

// receiptFetcher closes the gaps in the tables of receipts. It asks peers, newest first.
// What none of them has, it makes again by executing the archive from the genesis.
//
// It works on one piece or block at a time, and holds no lock that a new block needs.
type receiptFetcher struct {
	*machine
	peers *directPeers

	peer     int                        // the one to ask first
	below    map[*receipts.Table]uint64 // how far down a pass had come, when it was cut short
	unsynced uint64

	// The rollup after some block, while the archive is being executed.
	replayed settlement.Checkpoint
}

func (f *receiptFetcher) run(ctx context.Context) error {
	f.below = map[*receipts.Table]uint64{}
	for ctx.Err() == nil {
		if f.receipts.missing() == 0 {
			f.rest(ctx)
			continue
		}
		err := f.fill(ctx)
		if err != nil {
			f.log.Warn("cannot keep old receipts", "error", err)
			await.Sleep(ctx, scanPause)
		}
	}
	return nil
}

// rest waits for a gap.
func (f *receiptFetcher) rest(ctx context.Context) {
	f.receipts.executing.Store(false)
	f.replayed = settlement.Checkpoint{}
	clear(f.below)
	if f.unsynced > 0 {
		f.log.Info("has every old receipt again")
		f.sync()
		await.Sleep(ctx, scanPause) // a disk that refuses to sync makes a gap each time
	}
	_, _ = receive(ctx, f.receipts.wake) // the caller sees the end of ctx
}

// fill gives peers a turn, and then the archive if they have left anything. It fails only if the disk does.
func (f *receiptFetcher) fill(ctx context.Context) error {
	lacking := false
	for _, table := range f.receipts.tables() {
		left, err := f.fetch(ctx, table)
		if err != nil {
			return err
		}
		lacking = lacking || left
	}
	if !lacking {
		return nil
	}
	return f.rebuild(ctx)
}

// fetch goes down a table's gaps, and reports whether it met a piece that no peer could give.
func (f *receiptFetcher) fetch(ctx context.Context, table *receipts.Table) (left bool, err error) {
	below, resumed := f.below[table]
	if !resumed {
		below = math.MaxUint64
	}
	delete(f.below, table)
	var fruitless time.Duration
	for ctx.Err() == nil {
		piece, found := highestPiece(table.Gaps(), below)
		if !found {
			break
		}
		if fruitless > fruitlessPeriod {
			f.below[table] = below
			break
		}
		began := time.Now()
		whole, err := f.fetchPiece(ctx, table, piece)
		if err != nil {
			return left, err
		}
		if !whole {
			left = true
			fruitless += time.Since(began)
		}
		below = piece.From
		f.count(piece.Len())
	}
	return left, nil
}

// highestPiece returns the last piece of any gap that is below a number.
func highestPiece(gaps []receipts.Range, below uint64) (piece receipts.Range, found bool) {
	for _, gap := range slices.Backward(gaps) {
		gap.To = min(gap.To, below)
		if gap.Len() > 0 {
			return receipts.Range{From: gap.To - min(gap.Len(), recordsPerPiece), To: gap.To}, true
		}
	}
	return receipts.Range{}, false
}

// fetchPiece takes from each peer in turn whatever it has of a piece, until that is whole.
func (f *receiptFetcher) fetchPiece(ctx context.Context, table *receipts.Table, piece receipts.Range) (whole bool, err error) {
	if table.Check(piece) {
		return true, nil
	}
	addresses := f.peers.addresses()
	for range addresses {
		for rest := piece; table.Lacks(rest); {
			records, err := f.peers.records(ctx, addresses[f.peer%len(addresses)], table.Name(), rest)
			if err != nil && ctx.Err() == nil {
				f.log.Debug("cannot fetch old receipts", "table", table.Name(), "from", rest.From, "error", err)
			}
			if len(records) == 0 {
				break
			}
			if err := table.Fill(rest.From, records); err != nil {
				return false, fmt.Errorf("filling %s from a peer: %w", table.Name(), err)
			}
			rest.From += uint64(len(records) / receipts.RecordSize)
		}
		if table.Check(piece) {
			return true, nil
		}
		f.peer++
	}
	return false, nil
}

// rebuild executes archived blocks for a while, and keeps the receipts that fall in gaps. It
// takes one core, and a copy of the rollup's accounts. Claims need the burn log, so that comes first.
func (f *receiptFetcher) rebuild(ctx context.Context) error {
	if f.replayed.State != nil && !f.gapIsAhead() {
		f.replayed = settlement.Checkpoint{}
	}
	for began := time.Now(); time.Since(began) < rebuildPeriod && ctx.Err() == nil; {
		fixed := f.fixedView()
		from, to := f.burns.gap()
		if from != to || f.replayed.Height >= fixed.fixed.Height {
			await.Sleep(ctx, scanPause)
			return nil
		}
		block, err := f.history.block(fixed, f.replayed.Height+1)
		if err != nil { // the backfiller has been told
			await.Sleep(ctx, scanPause)
			return nil
		}
		if f.replayed.State == nil {
			f.log.Warn("no peer can give some old receipts, so they are being made again from the archive", "receipts", f.receipts.missing())
			f.replayed.State = rollup.New(f.genesis)
			f.receipts.executing.Store(true)
		}
		made := newBlockReceipts(block)
		settlement.ExecuteBlock(f.replayed.State, block, settlement.CheckSignatures(parallel.Serial), made.observe)
		f.replayed.Height++
		f.metrics.receiptsRebuilt.Set(float64(f.replayed.Height))
		made.locateOps()
		err = errors.Join(
			f.keep(f.receipts.byPosition, uint64(made.firstPosition), made.all),
			f.keep(f.receipts.byQueueIndex, uint64(made.firstIndex), made.queued),
		)
		if err != nil || !f.gapIsAhead() {
			return err
		}
	}
	return nil
}

// gapIsAhead reports whether executing further would fill anything.
func (f *receiptFetcher) gapIsAhead() bool {
	state := f.replayed.State
	return f.receipts.byPosition.Lacks(receipts.Range{From: uint64(state.Position()), To: math.MaxUint64}) ||
		f.receipts.byQueueIndex.Lacks(receipts.Range{From: uint64(state.Processed().Length), To: math.MaxUint64})
}

// keep writes a block's records, if the table lacks any of them.
func (f *receiptFetcher) keep(table *receipts.Table, first uint64, records []receipts.Record) error {
	if !table.Lacks(receipts.Range{From: first, To: first + uint64(len(records))}) {
		return nil
	}
	defer f.count(uint64(len(records)))
	return table.Put(first, records)
}

// count syncs the tables, once it has been told of enough receipts.
func (f *receiptFetcher) count(handled uint64) {
	f.unsynced += handled
	if f.unsynced >= receiptsPerSync {
		f.sync()
	}
}

func (f *receiptFetcher) sync() {
	f.unsynced = 0
	f.receipts.sync()
}
