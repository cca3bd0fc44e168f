package history

import (
	"errors"
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Found is a record on the branch, with the height of its block.
type Found struct {
	Record
	Height protocol.Height
}

// Trace is what the history knows of one request. Any field may be nil.
type Trace struct {
	// Standing is the record on the branch that says how the request stands. The
	// same bytes can be posted many times, so it is the one that took effect; or
	// else the latest that came through the queue; or else the first failure.
	Standing *Found
	Burn     *Found // the record of its adding to the burn log
	Claim    *Found
	Orphaned *Record // the first of its records in a block that is off the branch
}

func (t *Trace) add(found *Found) {
	if found.Burned() {
		t.Burn = found
	}
	switch {
	case found.Step == Inherited: // which says nothing of how or when
	case found.Step == Claimed:
		t.Claim = found
	case t.Standing == nil || !t.Standing.TookEffect() && (found.TookEffect() || found.Queued):
		t.Standing = found
	}
}

// Trace looks requests up by their IDs.
func (h *History) Trace(ids []protocol.Hash) ([]Trace, error) {
	traces := make([]Trace, len(ids))
	for i := range ids {
		if err := h.trace(&ids[i], &traces[i]); err != nil {
			return nil, err
		}
	}
	return traces, nil
}

func (h *History) trace(id *protocol.Hash, trace *Trace) error {
	return h.eachHint(tableRequests, id[:], 0, func(rank, at uint64) (bool, error) {
		slot, err := h.hinted(address(at), false)
		if slot == nil {
			return true, err
		}
		record, err := decodeRecord(slot)
		if err != nil {
			return false, h.damaged(err)
		}
		if record.ID != *id {
			return true, nil
		}
		height, onBranch := h.heightOf(address(at))
		if onBranch {
			trace.add(&Found{record, height})
		} else if trace.Orphaned == nil {
			trace.Orphaned = &record
		}
		// A hint that a crash left behind may rank a failure first, so go by the hint's own rank.
		return rank == rankDecisive || trace.Standing == nil, nil
	})
}

// heightOf finds the block of the branch that holds a record. A block is always
// written after its parent, so addresses rise along the branch.
func (h *History) heightOf(at address) (protocol.Height, bool) {
	height := sort.Search(len(h.branch), func(i int) bool { return h.branch[i].seal() > at })
	return h.base + protocol.Height(height), height < len(h.branch) && h.branch[height].first <= at
}

// BurnsFor returns up to limit places in the burn log, ascending from the given
// one, that may pay recipient. It leaves out none that does.
func (h *History) BurnsFor(recipient *protocol.Key, from protocol.BurnIndex, limit int) (burns []protocol.BurnIndex, err error) {
	if from >= 1<<(8*counterSize) {
		return nil, nil
	}
	err = h.eachHint(tableRecipients, recipient[:], uint64(from), func(_, index uint64) (bool, error) {
		burns = append(burns, protocol.BurnIndex(index))
		return len(burns) < limit, nil
	})
	return burns, err
}

// FindBlock looks for a block on any fork.
func (h *History) FindBlock(hash protocol.Hash) (block Block, found bool, err error) {
	err = h.eachHint(tableBlocks, hash[:], 0, func(_, at uint64) (bool, error) {
		slot, err := h.hinted(address(at), true)
		if slot != nil {
			block, err = decodeSeal(slot)
			found = block.Hash == hash
		}
		return !found, err
	})
	return block, found, err
}

// BlockAt returns the block at a height that the branch has reached.
func (h *History) BlockAt(height protocol.Height) (Block, error) {
	return h.readSeal(h.branch[height-h.base].seal())
}

// OnBranch reports whether a block is part of the current chain.
func (h *History) OnBranch(block *Block) bool {
	return block.Height >= h.base && block.Height < h.next() && h.branch[block.Height-h.base].first == block.first
}

// Records returns count of a block's records, starting with number from.
func (h *History) Records(block *Block, from, count uint64) ([]Record, error) {
	return h.read(block.first+address(from), count)
}

// At returns the record on the branch that was executed at a position, or nil.
func (h *History) At(position protocol.Position) (*Found, error) {
	height := sort.Search(len(h.branch), func(i int) bool { return h.branch[i].position > position })
	if height == 0 || height == len(h.branch) {
		return nil, nil
	}
	return h.found(h.branch[height].first + address(position-h.branch[height-1].position))
}

// Newest returns the last record in an account's history, or nil.
func (h *History) Newest(account protocol.AccountIndex) (*Found, error) {
	return h.found(h.heads.get(account))
}

// Before returns the record before r in an account's history, or nil.
func (h *History) Before(r *Record, account protocol.AccountIndex) (*Found, error) {
	party, _ := r.PartyOf(account)
	return h.found(party.previous)
}

// PartyOf says whether r is listed in an account's history.
func (r *Record) PartyOf(account protocol.AccountIndex) (Party, bool) {
	for _, party := range r.Parties {
		if party.Listed && party.Account == account {
			return party, true
		}
	}
	return Party{}, false
}

func (h *History) found(at address) (*Found, error) {
	if at == 0 {
		return nil, nil
	}
	height, onBranch := h.heightOf(at)
	if !onBranch {
		return nil, h.damaged(errors.New("a link leads off the branch"))
	}
	records, err := h.read(at, 1)
	if err != nil {
		return nil, err
	}
	return &Found{records[0], height}, nil
}
