package history

import (
	"errors"

	"github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Trace is what the history knows of one request. Any field may be nil.
type Trace struct {
	// Outcome is the record on the branch that says how the request stands. The
	// same bytes can be posted many times, so it is the one that moved money; or else its verdict; or
	// else the latest that came through the queue; or else the first failure.
	Outcome  *Record
	Burn     *Record // the record of its adding to the burn log
	Claim    *Record
	Orphaned *Record // the first of its records in a block that is off the branch, unless there is an Outcome
}

func (t *Trace) add(found *Record) {
	if found.Burned() {
		t.Burn = found
	}
	switch {
	case found.Step == Imported: // which says nothing of how or when
	case found.Step == Claimed:
		t.Claim = found
	case t.Outcome == nil || found.outranks(t.Outcome):
		t.Outcome = found
	}
}

// Trace looks requests up by their IDs.
func (h *History) Trace(ids []protocol.Hash) ([]Trace, error) {
	r := h.reader()
	traces := make([]Trace, len(ids))
	for i := range ids {
		if err := r.trace(&ids[i], &traces[i]); err != nil {
			return nil, err
		}
		if found := traces[i].Outcome; h.floor.Height > 0 && (found == nil || !found.IsVerdict()) {
			if err := h.traceCarried(&ids[i], &traces[i]); err != nil {
				return nil, err
			}
		}
	}
	return traces, nil
}

func (r *reader) trace(id *protocol.Hash, trace *Trace) error {
	bothRanks := index.Range{From: index.Pair{Name: idName(id)}, LastName: idName(id) | rankFailedAtGate}
	if done, err := r.traceQuickly(id, bothRanks, trace); done || err != nil {
		return err
	}
	return r.eachHint(byID, bothRanks, func(hint index.Pair) (bool, error) {
		record := new(Record)
		exists, err := r.hintedRecord(address(hint.Value), record)
		if !exists || record.ID != *id {
			return true, err
		}
		onBranch, err := r.recordOnBranch(record, address(hint.Value))
		if err != nil {
			return false, err
		}
		r.fillKeysOf(record)
		if onBranch {
			trace.add(record)
		} else if trace.Orphaned == nil {
			trace.Orphaned = record
		}
		// A hint that a crash left behind may rank a failure first, so go by the hint's own rank.
		return hint.Name&rankFailedAtGate == rankDecisive || trace.Outcome == nil, nil
	})
}

// traceQuickly is done if a request has no hint at all, or if it comes upon a run that took effect and burned nothing, beside
// which no other record matters. Most questions are about such a one, and a recent one.
func (r *reader) traceQuickly(id *protocol.Hash, hints index.Range, trace *Trace) (done bool, err error) {
	done = true
	failure := r.indexes[byID].Sample(hints, uint64(r.lastTraced), func(hint index.Pair) bool {
		record := new(Record)
		done, err = r.hintedRecord(address(hint.Value), record)
		done = done && record.ID == *id && record.TookEffect() && !record.Burned()
		if done {
			done, err = r.recordOnBranch(record, address(hint.Value))
		}
		if done {
			r.fillKeysOf(record)
			trace.Outcome = record
			r.lastTraced = address(hint.Value)
		}
		return !done && err == nil
	})
	return done, errors.Join(err, r.checked(failure))
}

// recordOnBranch reports whether the record at an address is part of the current chain.
func (h *History) recordOnBranch(r *Record, at address) (bool, error) {
	s, reached, err := h.spanAt(r.Height)
	return reached && s.first <= at && at < s.trailer, err
}

// BurnsFor returns up to limit places in the burn log, ascending from the given
// one, that may pay recipient. It leaves out none that does.
func (h *History) BurnsFor(recipient *protocol.Key, from protocol.BurnIndex, limit int) (burns []protocol.BurnIndex, err error) {
	err = h.eachHint(byBurn, index.Named(keyName(recipient, listBurns), uint64(from)), func(hint index.Pair) (bool, error) {
		burns = append(burns, protocol.BurnIndex(hint.Value))
		return len(burns) < limit, nil
	})
	return burns, err
}

// Payments returns up to limit of the payments to an account, covered ones too, whose orders have the same
// number as the given one. They are oldest first, from a position on.
func (h *History) Payments(payee protocol.AccountIndex, like protocol.Order, from protocol.Position, limit int) (found []Record, err error) {
	start, err := h.reader().addressOf(from)
	if err != nil {
		return nil, err
	}
	err = h.eachOnBranch(byOrder, index.Named(orderName(payee, like), uint64(start)), func(r *Record, _ address) bool {
		if (r.IsPayment() || r.Covered) && r.Nonce != 0 && r.Parties[1].Account == payee && r.Nonce.Order().Number() == like.Number() {
			found = append(found, *r)
		}
		return len(found) < limit
	})
	return found, err
}

// EachBetween visits the records on the branch whose IDs lie between two hashes, and perhaps a few
// more, for as long as visit returns true. It may not keep them.
func (h *History) EachBetween(least, greatest *protocol.Hash, visit func(*Record) bool) error {
	within := index.Range{From: index.Pair{Name: idName(least)}, LastName: idName(greatest) | rankFailedAtGate}
	return h.eachOnBranch(byID, within, func(r *Record, _ address) bool { return visit(r) })
}

// FindBlock looks for a block on any fork.
func (h *History) FindBlock(hash protocol.Hash) (block Block, found bool, err error) {
	err = h.eachHint(byID, index.Named(idName(&hash), 0), func(hint index.Pair) (bool, error) {
		trailer, exists, err := h.reader().hinted(address(hint.Value))
		found = exists && block.decode(&trailer) && block.Hash == hash
		return !found, err
	})
	return block, found, err
}

// BlockAt returns the block at a height that the branch has reached.
func (h *History) BlockAt(height protocol.Height) (Block, error) {
	s, err := h.reachedSpan(height)
	if err != nil {
		return Block{}, err
	}
	return h.reader().trailer(s.trailer)
}

func (h *History) reachedSpan(height protocol.Height) (span, error) {
	s, reached, err := h.spanAt(height)
	if err == nil && !reached {
		err = protocol.NotFound.With("the history has no block %d", height)
	}
	return s, err
}

// PositionAfter returns the next position after a block that the branch has reached.
func (h *History) PositionAfter(height protocol.Height) (protocol.Position, error) {
	s, err := h.reachedSpan(height)
	return s.position, err
}

// OnBranch reports whether a block is part of the current chain.
func (h *History) OnBranch(block *Block) (bool, error) {
	s, reached, err := h.spanAt(block.Height)
	return reached && s.trailer == block.trailer, err
}

// Records returns count of a block's records, starting with number from.
func (h *History) Records(block *Block, from, count uint64) ([]Record, error) {
	r := h.reader()
	start, err := r.seek(block.first, block.trailer, from)
	records := make([]Record, 0, min(count+1<<itemBits, block.Records))
	for page := start.page(); err == nil && uint64(len(records)) < count && page <= block.trailer.page(); page++ {
		records, err = r.appendPage(records, page, start, block.trailer)
	}
	if err != nil {
		return nil, err
	}
	records = records[:min(count, uint64(len(records)))]
	h.fillKeys(records)
	return records, nil
}

// addressOf returns where the branch's first record is that was executed at a position or above.
// That is beyond the tail if there is none.
func (r *reader) addressOf(position protocol.Position) (address, error) {
	position = max(position, r.origin, r.floor.Position)
	number, err := r.branch.search(1, r.branch.len(), func(s span) bool { return s.position > position })
	if err != nil || number == r.branch.len() {
		return r.tail.next(), r.checked(err)
	}
	parent, parentErr := r.branch.at(number - 1)
	block, blockErr := r.branch.at(number)
	if err := errors.Join(parentErr, blockErr); err != nil {
		return 0, r.checked(err)
	}
	return r.seek(block.first, block.trailer, uint64(position-parent.position))
}

// At returns the record on the branch that was executed at a position, or nil.
func (h *History) At(position protocol.Position) (*Record, error) {
	r := h.reader()
	at, err := r.addressOf(position)
	if err != nil || at > h.tail.trailer || position < max(h.origin, h.floor.Position) {
		return nil, err
	}
	return r.linked(at)
}

// Newest returns the last record in an account's history, or nil. It and Before can fail with ErrPruned.
func (h *History) Newest(account protocol.AccountIndex) (*Record, error) {
	return h.reader().linked(h.heads.get(account).at())
}

// Before returns the record before r in an account's history, or nil.
func (h *History) Before(r *Record, account protocol.AccountIndex) (*Record, error) {
	party, _ := r.PartyOf(account)
	return h.reader().linked(party.previous)
}

// linked returns the record that a link leads to, or nil for none.
func (r *reader) linked(at address) (*Record, error) {
	if at == 0 {
		return nil, nil
	}
	if at < r.floor.trailer {
		return nil, ErrPruned
	}
	record := new(Record)
	if err := r.record(at, record); err != nil {
		return nil, err
	}
	onBranch, err := r.recordOnBranch(record, at)
	if err != nil {
		return nil, err
	}
	if !onBranch {
		return nil, r.damaged(errors.New("a link leads off the branch"))
	}
	r.fillKeysOf(record)
	return record, nil
}
