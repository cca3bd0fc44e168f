package base

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	receiptsFile      = "receipts-1"
	queueReceiptsFile = "queue-receipts-1"

	maxReceiptsPerCall = 256
	// receiptsPerTurn keeps a turn about as short as the read of a block's piece: a receipt
	// takes up to five reads of the disk (journal/decisions/088).
	receiptsPerTurn = 16
)

// receiptTables say what became of each request. No rule and no exit needs them, so a
// failure to write is no reason to halt. It leaves a gap, like a snapshot that skips blocks and
// like damage, and the node is not ready until the receiptFetcher has closed every gap.
type receiptTables struct {
	byPosition   *receipts.Table
	byQueueIndex *receipts.Table // has the queue's entries again, for whoever knows no position
	log          *slog.Logger
	wake         chan struct{} // wakes the fetcher
	// executing is set once no peer could fill a gap, and the archive is being executed again.
	executing atomic.Bool
}

func openReceiptTables(dir disk.FS, log *slog.Logger) (*receiptTables, error) {
	byPosition, err := receipts.Open(dir, receiptsFile)
	if err != nil {
		return nil, fmt.Errorf("receipts by position: %w", err)
	}
	byQueueIndex, err := receipts.Open(dir, queueReceiptsFile)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("receipts by queue index: %w", err), byPosition.Close())
	}
	return &receiptTables{byPosition: byPosition, byQueueIndex: byQueueIndex, log: log, wake: make(chan struct{}, 1)}, nil
}

func (t *receiptTables) tables() []*receipts.Table {
	return []*receipts.Table{t.byPosition, t.byQueueIndex}
}

// missing returns how many records are in gaps: the node lacks them, or has yet to check them.
func (t *receiptTables) missing() (count uint64) {
	for _, table := range t.tables() {
		for _, gap := range table.Gaps() {
			count += gap.Len()
		}
	}
	return count
}

// reportGaps must follow whatever may have made a gap.
func (t *receiptTables) reportGaps() {
	if t.missing() > 0 {
		await.Wake(t.wake)
	}
}

// whyNotReady is empty if the node has every receipt, for all that it knows.
func (t *receiptTables) whyNotReady() string {
	missing := t.missing()
	switch {
	case missing == 0:
		return ""
	case t.executing.Load():
		return fmt.Sprintf("making old receipts again from the archive, %d to go", missing)
	}
	return fmt.Sprintf("fetching old receipts, %d to go", missing)
}

// expect is given the state of a snapshot, which has none of the receipts that led to it.
func (t *receiptTables) expect(state *rollup.State) {
	t.byPosition.Expect(uint64(state.Position()))
	t.byQueueIndex.Expect(uint64(state.Processed().Length))
	t.reportGaps()
}

func (t *receiptTables) add(block *blockReceipts) {
	block.locateOps()
	err := errors.Join(
		t.byPosition.Put(uint64(block.firstPosition), block.all),
		t.byQueueIndex.Put(uint64(block.firstIndex), block.queued),
	)
	if err != nil {
		t.log.Warn("cannot keep the receipts of a block", "height", block.height, "error", err)
	}
	t.reportGaps()
}

func (t *receiptTables) sync() {
	if err := errors.Join(t.byPosition.Sync(), t.byQueueIndex.Sync()); err != nil {
		t.log.Warn("cannot sync the receipts", "error", err)
	}
	t.reportGaps()
}

func (t *receiptTables) close() error {
	return errors.Join(t.byPosition.Close(), t.byQueueIndex.Close())
}

// blockReceipts gathers the records of one block as it is executed.
type blockReceipts struct {
	height  protocol.Height
	batches []locatedOps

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

// newBlockReceipts needs the whole block, claims and transfers included.
func newBlockReceipts(block *protocol.Block) *blockReceipts {
	b := &blockReceipts{height: block.Height}
	end := protocol.HeaderSize
	for _, tx := range block.Txs {
		end += txPrefixSize + len(tx.Encoded)
		if tx.Batch != nil {
			b.batches = append(b.batches, locatedOps{ops: tx.Batch.Ops, offset: end - len(tx.Batch.Ops)})
		}
	}
	return b
}

func (b *blockReceipts) observe(_ *protocol.Tx, receipt rollup.Receipt) {
	if len(b.all) == 0 {
		b.firstPosition = receipt.Position
	}
	record := receipts.Record{Failure: receipt.Failure, BatchHeight: b.height}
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
func (b *blockReceipts) locateOps() {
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

// GetReceipts implements kestrelv1.BaseServiceHandler.
func (s *service) GetReceipts(ctx context.Context, request *kestrelv1.GetReceiptsRequest) (*kestrelv1.GetReceiptsResponse, error) {
	if count := len(request.Positions) + len(request.QueueIndexes); count > maxReceiptsPerCall {
		return nil, protocol.TooLarge.With("a call asks for at most %d receipts, not %d", maxReceiptsPerCall, count)
	}
	if s.receipts == nil {
		return nil, protocol.Unavailable.With("this node keeps no receipts")
	}
	if _, err := s.current(ctx); err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	// In this order, all that the tip makes final has been executed. Settlement can be
	// a block ahead of the view, which may then lack what its records point to.
	v := s.view.Load()
	executed, err := s.settler.commitment(s.newestAgreed(v))
	if err != nil || executed.Height < v.tip.Settled.Height {
		return nil, protocol.Unavailable.With("this node is catching up")
	}
	header, err := s.history.header(v, executed.Height)
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetReceiptsResponse{Tip: rpc.Header(&v.tip)}
	byPosition, err := s.readReceipts(ctx, s.receipts.byPosition, request.Positions, uint64(executed.Position))
	if err != nil {
		return nil, err
	}
	byQueueIndex, err := s.readReceipts(ctx, s.receipts.byQueueIndex, request.QueueIndexes, uint64(header.Inbox.Processed))
	if err != nil {
		return nil, err
	}
	response.Receipts = append(byPosition, byQueueIndex...)
	// What is on its way from a peer is unavailable, like a block. What no peer could give may
	// take long, so it is called missing, and the caller still gets the rest.
	if !s.receipts.executing.Load() && slices.ContainsFunc(response.Receipts, (*kestrelv1.BaseReceipt).GetMissing) {
		return nil, protocol.Unavailable.With("this node is still fetching old receipts")
	}
	return response, nil
}

// readReceipts begins in the turn that the caller has, and takes more as it goes.
func (s *service) readReceipts(ctx context.Context, table *receipts.Table, numbers []uint64, end uint64) ([]*kestrelv1.BaseReceipt, error) {
	v := s.fixedView()
	found := make([]*kestrelv1.BaseReceipt, len(numbers))
	for i, number := range numbers {
		if i > 0 && i%receiptsPerTurn == 0 {
			if err := takeTurn(ctx); err != nil {
				return nil, err
			}
		}
		found[i] = s.readReceipt(v, table, number, end)
	}
	return found, nil
}

// readReceipt returns a receipt from a table in which those below end have been executed.
func (s *service) readReceipt(v *view, table *receipts.Table, number, end uint64) *kestrelv1.BaseReceipt {
	if number >= end {
		return &kestrelv1.BaseReceipt{}
	}
	record, found := table.Get(number)
	if !found {
		s.receipts.reportGaps()
	}
	if !found || record.BatchHeight > v.fixed.Height {
		return &kestrelv1.BaseReceipt{Missing: true}
	}
	read := s.readOp
	if record.QueueHeight != 0 {
		read = s.readEntry
	}
	request, err := read(v, record)
	if err != nil { // the archive lacks the block, and the backfiller has been told
		return &kestrelv1.BaseReceipt{Missing: true}
	}
	return &kestrelv1.BaseReceipt{
		Request:     request.Encode(s.genesis.Chain),
		Failure:     string(record.Failure),
		BatchHeight: uint64(record.BatchHeight),
		QueueHeight: uint64(record.QueueHeight),
	}
}

var errStrayRecord = errors.New("the record points to no request")

func (s *service) readOp(v *view, record receipts.Record) (protocol.Request, error) {
	piece, _, err := s.readPiece(v, record.BatchHeight, int(record.Place), protocol.MaxOpSize)
	if err != nil {
		return protocol.Request{}, err
	}
	for _, op := range protocol.Ops(piece).All() {
		return s.settler.keys.Load().Request(op), nil
	}
	return protocol.Request{}, errStrayRecord
}

func (s *service) readEntry(v *view, record receipts.Record) (protocol.Request, error) {
	before, beforeErr := s.history.header(v, record.QueueHeight-1)
	after, afterErr := s.history.header(v, record.QueueHeight)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return protocol.Request{}, err
	}
	skip := record.Place - uint32(before.Queue.Length)
	if protocol.QueueIndex(skip) >= after.Queue.Length-before.Queue.Length {
		return protocol.Request{}, errStrayRecord
	}
	encoded, err := s.appendEntries(nil, v, record.QueueHeight, int(skip), 1)
	if err != nil {
		return protocol.Request{}, err
	}
	entries, err := protocol.DecodeEntries(encoded)
	if err != nil || len(entries) != 1 {
		return protocol.Request{}, errStrayRecord
	}
	return entries[0].Request, nil
}
