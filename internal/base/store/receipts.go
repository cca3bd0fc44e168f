package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The tables' files, by whose names they are asked for.
const (
	ReceiptsFile      = "receipts-1"
	QueueReceiptsFile = "queue-receipts-1"
)

// ReceiptTables say what became of each request. No rule and no exit needs them, so a
// failure to write is no reason to halt. It leaves a gap, like a snapshot that skips blocks and
// like damage, and the node is not ready until the repairer has closed every gap.
type ReceiptTables struct {
	ByPosition   *receipts.Table
	ByQueueIndex *receipts.Table // has the queue's entries again, for whoever knows no position
	log          *slog.Logger
	repair       chan<- struct{} // wakes the repairer
	// Executing is set once no peer could fill a gap, and the archive is being executed again.
	Executing atomic.Bool
}

func openReceiptTables(dir disk.FS, log *slog.Logger) (*ReceiptTables, error) {
	byPosition, err := receipts.Open(dir, ReceiptsFile)
	if err != nil {
		return nil, fmt.Errorf("receipts by position: %w", err)
	}
	byQueueIndex, err := receipts.Open(dir, QueueReceiptsFile)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("receipts by queue index: %w", err), byPosition.Close())
	}
	return &ReceiptTables{ByPosition: byPosition, ByQueueIndex: byQueueIndex, log: log}, nil
}

func (t *ReceiptTables) tables() []*receipts.Table {
	return []*receipts.Table{t.ByPosition, t.ByQueueIndex}
}

func (t *ReceiptTables) named(name string) *receipts.Table {
	for _, table := range t.tables() {
		if table.Name() == name {
			return table
		}
	}
	return nil
}

// Find returns a record of one of the two tables. One that should be there and is not will be fetched.
func (t *ReceiptTables) Find(table string, number uint64) (receipts.Record, bool) {
	record, found := t.named(table).Get(number)
	if !found {
		t.reportGaps()
	}
	return record, found
}

// Forgot reports whether a record has gone with its block.
func (t *ReceiptTables) Forgot(table string, number uint64) bool {
	return t.named(table).Forgot(number)
}

// Read returns up to count records as they are on disk, for a peer.
func (t *ReceiptTables) Read(name string, first, count uint64) ([]byte, error) {
	table := t.named(name)
	if table == nil {
		return nil, protocol.NotFound.With("this node has no such table of receipts")
	}
	end := table.End()
	first = min(first, end)
	return table.Read(receipts.Range{From: first, To: first + min(count, end-first)}), nil
}

// IsReplaying reports whether no peer could fill a gap, so that the archive is being executed again.
func (t *ReceiptTables) IsReplaying() bool { return t.Executing.Load() }

// Missing returns how many records are in gaps: the node lacks them, or has yet to check them.
func (t *ReceiptTables) Missing() (count uint64) {
	for _, table := range t.tables() {
		for _, gap := range table.Gaps() {
			count += gap.Len()
		}
	}
	return count
}

// reportGaps must follow whatever may have made a gap.
func (t *ReceiptTables) reportGaps() {
	if t.Missing() > 0 {
		await.Wake(t.repair)
	}
}

// WhyNotReady is empty if the node has every receipt, for all that it knows.
func (t *ReceiptTables) whyNotReady() string {
	missing := t.Missing()
	switch {
	case missing == 0:
		return ""
	case t.Executing.Load():
		return fmt.Sprintf("making old receipts again from the archive, %d to go", missing)
	}
	return fmt.Sprintf("fetching old receipts, %d to go", missing)
}

// expect is given the state of a snapshot, which has none of the receipts that led to it.
func (t *ReceiptTables) expect(state *rollup.State) {
	t.ByPosition.Expect(uint64(state.Position()))
	t.ByQueueIndex.Expect(uint64(state.Processed().Length))
	t.reportGaps()
}

func (t *ReceiptTables) add(block *BlockReceipts) {
	block.locateOps()
	err := errors.Join(
		t.ByPosition.Put(uint64(block.firstPosition), block.all),
		t.ByQueueIndex.Put(uint64(block.firstIndex), block.queued),
	)
	if err != nil {
		t.log.Warn("cannot keep the receipts of a block", "height", block.height, "error", err)
	}
	t.reportGaps()
}

// leaveOut makes a gap of a block's receipts, to be fetched like any other.
func (t *ReceiptTables) leaveOut(block *BlockReceipts, why error) {
	t.log.Warn("cannot keep the receipts of a block", "height", block.height, "error", why)
	t.ByPosition.Expect(uint64(block.firstPosition) + uint64(len(block.all)))
	t.ByQueueIndex.Expect(uint64(block.firstIndex) + uint64(len(block.queued)))
	t.reportGaps()
}

func (t *ReceiptTables) sync() {
	if err := errors.Join(t.ByPosition.Sync(), t.ByQueueIndex.Sync()); err != nil {
		t.log.Warn("cannot sync the receipts", "error", err)
	}
	t.reportGaps()
}

func (t *ReceiptTables) close() error {
	return errors.Join(t.ByPosition.Close(), t.ByQueueIndex.Close())
}

// BlockReceipts gathers the records of one block as it is executed.
type BlockReceipts struct {
	height   protocol.Height
	batches  []locatedOps
	requests int // in those

	all           []receipts.Record
	firstPosition protocol.Position
	queued        []receipts.Record
	firstIndex    protocol.QueueIndex
}

// locatedOps is a batch's operations, and where they start in its block's encoding.
type locatedOps struct {
	ops    protocol.Ops
	offset int
}

// NewBlockReceipts needs the whole block, claims and transfers included.
func NewBlockReceipts(block *protocol.Block) *BlockReceipts {
	b := &BlockReceipts{height: block.Height}
	end := protocol.HeaderSize
	for _, tx := range block.Txs {
		end += txPrefixSize + len(tx.Encoded)
		if tx.Batch != nil {
			b.batches = append(b.batches, locatedOps{ops: tx.Batch.Ops, offset: end - len(tx.Batch.Ops)})
			b.requests += tx.Batch.Shape.Requests
		}
	}
	return b
}

// Observe is a settlement.Observer.
func (b *BlockReceipts) Observe(_ *protocol.Tx, receipt rollup.Receipt) {
	if len(b.all) == 0 {
		b.firstPosition = receipt.Position
		b.all = make([]receipts.Record, 0, b.requests)
	}
	record := receipts.Record{Failure: receipt.Failure, Covered: receipt.Covered, Voided: receipt.Voided, BatchHeight: b.height}
	if receipt.Queued {
		if len(b.queued) == 0 {
			b.firstIndex = receipt.QueueIndex
		}
		record.QueueHeight = receipt.QueuedAt
		record.Place = uint32(receipt.QueueIndex)
		b.queued = append(b.queued, record)
	}
	b.all = append(b.all, record)
}

// locateOps pairs the batches' payments and burns with the records that are not of the queue.
func (b *BlockReceipts) locateOps() {
	next := 0
	for _, batch := range b.batches {
		for offset, op := range batch.ops.All() {
			if op.Kind == protocol.KindAdvance {
				continue
			}
			for b.all[next].QueueHeight != 0 {
				next++
			}
			b.all[next].Place = uint32(batch.offset + offset)
			next++
		}
	}
}
