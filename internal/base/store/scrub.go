package store

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// scrubsPerBlock is how many old blocks are checked in the time of one new one.
	// A pass takes a quarter of the chain's age, and reads 10 MB/s at peak.
	scrubsPerBlock = 4
	// scrubRest is the block times between passes, which keeps a short chain from being read without end.
	scrubRest = 256
	// receiptScrubsPerBlock is how many pieces of receipts are checked in the time of one new
	// block. That is over four times what a block adds at peak, and 2.6 MB/s.
	receiptScrubsPerBlock = 20
)

// scrub reads the archive round and round. The backfiller repairs a block only once a
// read has found it damaged, and an old one may have no reader until every copy has rotted.
func (s *Store) scrub(ctx context.Context) error {
	blockTime := s.genesis.Params.BlockTime
	for await.Sleep(ctx, scrubRest*blockTime) {
		// From a random place, or a node that restarts often would never reach the end.
		blocks := s.History.fixedBlocks().Fixed.Height + 1
		first := rand.N(blocks)
		for i := protocol.Height(0); i < blocks && await.Sleep(ctx, blockTime/scrubsPerBlock); i++ {
			height := (first + i) % blocks
			refilling := s.History.missing.Load() > MaxBackfillBlocks // so a hole is no news, and no sign of a bad disk
			if err := s.History.inspect(height); err != nil && !refilling && !errors.Is(err, protocol.Pruned) {
				s.log.Warn("the archive has no sound copy of a block", "height", height, "error", err)
			}
		}
	}
	return nil
}

// scrubReceipts is scrub for the tables of receipts, in which it leaves a gap where it finds damage.
func (s *Store) scrubReceipts(ctx context.Context) error {
	blockTime := s.genesis.Params.BlockTime
	for await.Sleep(ctx, scrubRest*blockTime) {
		for _, table := range s.Receipts.tables() {
			floor := table.Floor()
			end := max(table.End(), floor)
			pieces := (end - floor + RecordsPerPiece - 1) / RecordsPerPiece
			first := rand.N(max(pieces, 1))
			for i := uint64(0); i < pieces && await.Sleep(ctx, blockTime/receiptScrubsPerBlock); i++ {
				from := floor + (first+i)%pieces*RecordsPerPiece
				piece := receipts.Range{From: from, To: min(from+RecordsPerPiece, end)}
				if !table.Lacks(piece) && !table.Check(piece) {
					s.log.Warn("some receipts are damaged, and will be fetched again", "table", table.Name(), "from", piece.From, "to", piece.To)
					s.Receipts.reportGaps()
				}
			}
		}
	}
	return nil
}

// inspect reads all that the archive has of a block.
func (h *History) inspect(height protocol.Height) error {
	if h.unarchived(height) != nil {
		return nil
	}
	if _, err := h.Archive.Block(height); err != nil {
		return h.asUnavailable(height, err)
	}
	_, err := h.Archive.Entries(height, 0, math.MaxInt)
	return h.asUnavailable(height, err)
}
