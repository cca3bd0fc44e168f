package fate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxEntries bounds the queue entries of one block that a search holds, to some 100 MB.
const maxEntries = 1 << 19

// FinalBlocks finds final payments with no follower, by reading the base chain. Each [Request] needs its Signed.
type FinalBlocks struct{ Base *client.Base }

// Span returns the final blocks in which the queue or an honest sequencer can have run a request.
func (f FinalBlocks) Span(ctx context.Context, request Request) (Blocks, error) {
	params, tip, err := f.Base.Chain(ctx)
	if err != nil {
		return Blocks{}, fmt.Errorf("asking for the base chain's tip: %w", err)
	}
	last, err := f.lastBlock(ctx, &params, &tip, request.Signed.Expiry)
	if err != nil {
		return Blocks{}, fmt.Errorf("asking when the rollup's clock passed a request's expiry: %w", err)
	}
	span := Blocks{From: request.Signed.FirstTap(), Through: last}
	queued, err := f.Base.FindRequest(ctx, request.ID)
	if err == nil {
		span.From = min(span.From, queued.Height)
	} else if !errors.Is(err, protocol.NotFound) && !errors.Is(err, protocol.Pruned) {
		return Blocks{}, fmt.Errorf("looking for a request in the queue: %w", err)
	}
	return span, nil
}

// lastBlock returns a final block by which the rollup's clock had passed an expiry, or else the newest that is final.
func (f FinalBlocks) lastBlock(ctx context.Context, params *protocol.Params, tip *protocol.Header, expiry protocol.Height) (protocol.Height, error) {
	if tip.Settled.Clock <= expiry {
		return tip.Settled.Height, nil
	}
	// The clock trails by more than this only after an outage, so one header spares most searches.
	header, err := f.Base.Header(ctx, min(tip.Settled.Height, expiry+params.Deadline+protocol.FinalityDepth))
	if err != nil || expiry < header.Inbox.Clock {
		return header.Height, err // as it is: the caller says what was asked
	}
	return light.ProcessedAt(ctx, f.Base, tip, expiry+1)
}

// ErrPartlyRead comes with the payments of a block that may have made more: no base node has shown some of its receipts or entries.
var ErrPartlyRead = protocol.OutcomeUnknown.With("no base node shows all that the block ran")

// Find returns the payments that a final block made of some requests, even with [ErrPartlyRead].
func (f FinalBlocks) Find(ctx context.Context, height protocol.Height, requests []Request) ([]Payment, error) {
	wanted := map[protocol.Signature]bool{}
	for _, request := range requests {
		wanted[request.Signed.Signature] = true
	}
	var positions []protocol.Position
	var attempts []protocol.EncryptedAttempt
	var next protocol.Position
	var unread error
	err := f.eachRun(ctx, height, func(signature *protocol.Signature, attempt protocol.EncryptedAttempt) {
		if wanted[*signature] {
			positions = append(positions, next)
			attempts = append(attempts, attempt)
		} else if *signature == (protocol.Signature{}) { // see blankEntries
			unread = ErrPartlyRead
		}
		next++
	})
	if err != nil || len(positions) == 0 {
		return nil, cmp.Or(err, unread)
	}
	settling, err := f.Base.Header(ctx, height-1+protocol.FinalityDepth)
	if err != nil {
		return nil, fmt.Errorf("asking at which position block %d begins: %w", height, err)
	}
	for i := range positions {
		positions[i] += settling.Settled.Position
	}
	receipts, err := f.Base.KeptReceipts(ctx, positions...)
	if err != nil {
		return nil, fmt.Errorf("reading receipts of block %d: %w", height, err)
	}
	var payments []Payment
	for i, receipt := range receipts {
		if receipt.ID == (protocol.Hash{}) {
			unread = ErrPartlyRead
		} else if wanted[receipt.Request.Signature] && receipt.Failure == "" {
			payment := Payment{Position: positions[i], Attempt: attempts[i]}
			payment.adopt(&receipt)
			payments = append(payments, payment)
		}
	}
	if len(payments) == len(wanted) {
		return payments, nil
	}
	return payments, unread
}

// eachRun visits the requests and queue entries that a block ran, in the order of their positions.
func (f FinalBlocks) eachRun(ctx context.Context, height protocol.Height, visit func(*protocol.Signature, protocol.EncryptedAttempt)) error {
	block, err := f.Base.Block(ctx, height)
	if err != nil {
		return fmt.Errorf("reading block %d: %w", height, err)
	}
	if len(block.Txs) == 0 {
		return nil
	}
	waiting, err := f.processedBy(ctx, &block.Header)
	if err != nil {
		return fmt.Errorf("reading the entries that block %d ran: %w", height, err)
	}
	advance := func(clock protocol.Height) {
		for ; len(waiting) > 0 && waiting[0].Height <= clock; waiting = waiting[1:] {
			visit(&waiting[0].Request.Signature, 0)
		}
	}
	for _, tx := range block.Txs {
		if tx.IsFallback() {
			advance(tx.Clock)
		} else if tx.Batch != nil {
			for _, op := range tx.Batch.Ops.All() {
				if op.Kind == protocol.KindAdvance {
					advance(op.Clock)
				} else {
					visit(&op.Signature, op.Attempt)
				}
			}
		}
	}
	return nil
}

func (f FinalBlocks) processedBy(ctx context.Context, header *protocol.Header) ([]protocol.Entry, error) {
	parent, err := f.Base.Header(ctx, header.Height-1)
	if err != nil || parent.Inbox.Processed == header.Inbox.Processed {
		return nil, err // as it is: the caller says what was being read
	}
	if header.Inbox.Processed-parent.Inbox.Processed > maxEntries {
		return nil, protocol.TooLarge.With("they are over %d", maxEntries)
	}
	var entries []protocol.Entry
	for from := parent.Inbox.Clock + 1; from <= header.Inbox.Clock; {
		page, through, err := f.Base.Queue(ctx, from, header.Inbox.Clock, 0)
		if errors.Is(err, protocol.Pruned) {
			through = from
			page, err = f.blankEntries(ctx, from, parent.Inbox.Processed+protocol.QueueIndex(len(entries)))
		}
		if err != nil {
			return nil, err // as it is: the caller says what was being read
		}
		entries = append(entries, page...)
		from = through + 1
	}
	return entries, nil
}

// blankEntries stands in for a pruned block's entries, which begin at an index. Their receipts went with it, but they still take up positions.
func (f FinalBlocks) blankEntries(ctx context.Context, height protocol.Height, first protocol.QueueIndex) ([]protocol.Entry, error) {
	header, err := f.Base.Header(ctx, height)
	if err != nil || header.Queue.Length <= first {
		return nil, err // as it is: the caller says what was being read
	}
	return slices.Repeat([]protocol.Entry{{Height: height}}, int(min(header.Queue.Length-first, maxEntries))), nil
}
