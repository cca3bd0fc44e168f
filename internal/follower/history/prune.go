package history

import (
	"errors"

	"github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Pruning has three steps, so that no crash finds a file missing (journal/decisions/197). Prune carries over what
// claims need, SetFloor hides the blocks from readers, and Drop deletes them once a snapshot with that floor is stored.

// ErrPruned means that a link leads below the floor.
var ErrPruned = errors.New("the record has been pruned")

// pagesPerPrune bounds one step, unless a single block has more. It is two seconds of twice a national burst.
const pagesPerPrune = 32 << 10

// Floor is the last block whose records are gone. It is zero if none is.
type Floor struct {
	Height   protocol.Height
	Position protocol.Position // the next after it
	TimeMs   uint64
	trailer  address // which stays
}

// Floor returns how far the history has been pruned.
func (h *History) Floor() Floor { return h.floor }

// SetFloor takes what Prune returned. Nobody may be reading.
func (h *History) SetFloor(floor Floor) { h.floor = floor }

// LogBytes returns how much of the log has ever been pruned, and how much is above the floor. Only whoever adds blocks may call it.
func (h *History) LogBytes() (pruned, kept int64) {
	pruned = h.floor.trailer.page() * pageSize
	return pruned, h.tail.end - pruned
}

// Prune returns a floor that is nearer to a height, which must have been finalized. It stops at
// a block that is not before a time. Whoever adds blocks may call it between two, beside readers.
func (h *History) Prune(upTo protocol.Height, beforeMs uint64) (Floor, error) {
	floor := h.floor
	r := h.reader()
	var pages int64
	for height := max(floor.Height+1, h.base); height <= upTo && pages < pagesPerPrune; height++ {
		next, err := h.reachedSpan(height)
		if err != nil {
			return h.floor, err
		}
		if next.timeMs >= beforeMs && next.timeMs <= h.branch.recent[len(h.branch.recent)-1].timeMs { // a later one is a wrong clock's
			break
		}
		if err := r.carryBurns(next); err != nil {
			return h.floor, err
		}
		pages += 1 + next.trailer.page() - next.first.page()
		floor = Floor{Height: height, Position: next.position, TimeMs: next.timeMs, trailer: next.trailer}
	}
	return floor, nil
}

// carriedName lists, under a request's ID, twice the index of its burn, and one more if that has been claimed.
func carriedName(id *protocol.Hash) uint64 { return idName(id)&^listMask | listCarried }

func (r *reader) carryBurns(block span) (err error) {
	var records []Record
	var hints []index.Pair
	for page := block.first.page(); page <= block.trailer.page() && block.first < block.trailer; page++ {
		records, err = r.appendPage(records[:0], page, block.first, block.trailer)
		if err != nil {
			return err
		}
		for i := range records {
			if record := &records[i]; record.Burned() {
				hint(&hints, carriedName(&record.ID), 2*record.Burn)
			} else if record.Step == Claimed {
				hint(&hints, carriedName(&record.ID), 2*record.Burn+1)
			}
		}
	}
	if len(hints) == 0 {
		return nil
	}
	return r.checked(r.indexes[byBurn].Add(hints, uint64(r.tail.trailer)))
}

// traceCarried adds a burn and a claim that have been pruned. It dates both at the floor.
func (h *History) traceCarried(id *protocol.Hash, trace *Trace) error {
	return h.eachHint(byBurn, index.Named(carriedName(id), 0), func(hint index.Pair) (bool, error) {
		record := &Record{Step: Imported, ID: *id, Burn: protocol.BurnIndex(hint.Value / 2), Height: h.floor.Height}
		if record.Burn >= h.burns.Len() { // a crash has taken the history back
			return false, nil
		}
		burn, err := h.Burn(record.Burn)
		switch {
		case err != nil || burn.Request != *id:
		case hint.Value%2 == 0 && trace.Burn == nil:
			trace.Burn = record
		case hint.Value%2 == 1 && trace.Claim == nil:
			record.Step = Claimed
			trace.Claim = record
		}
		return true, err
	})
}

// Drop deletes what a snapshot does not need. Every older snapshot must be
// gone for good. It may run beside anything but Close.
func (h *History) Drop(stored *Snapshot) error {
	floor := stored.floor.trailer
	if floor == 0 {
		return nil
	}
	for by, index := range h.indexes {
		if by == byBurn {
			continue
		}
		if err := index.Forget(uint64(floor)); err != nil {
			return h.checked(err)
		}
	}
	return h.log.free(floor.page() * pageSize)
}
