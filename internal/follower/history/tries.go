package history

import (
	"github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Anyone can choose an order's number, so a search for one is bounded, in the records that it reads and in the hints that it passes.
const (
	maxTriesRead   = 1024
	maxTriesPassed = 256 << 10
)

// Tries is what a search for an order's number has found.
type Tries struct {
	Records []Record // each payer's oldest first
	Read    int      // how many records it took
	IsCut   bool     // there may be more
}

// Tries returns the runs that paid, covered or declined an order with the same number as the given one, from the block after a
// height on. With no payer it returns everybody's, and their deposits and queue entries too.
func (h *History) Tries(payer *protocol.AccountIndex, like protocol.Order, after protocol.Height) (found Tries, err error) {
	before, err := h.reachedSpan(max(after, h.base, h.floor.Height))
	if err != nil {
		return found, err
	}
	start := uint64(before.trailer)
	name := payerName(0, like)
	within := index.Range{From: index.Pair{Name: name &^ payerMask}, LastName: name | payerMask}
	if payer != nil {
		within = index.Named(payerName(*payer, like), start)
	}
	isWanted := func(r *Record) bool {
		if r.Nonce == 0 || r.Nonce.Order().Number() != like.Number() {
			return false
		}
		if payer == nil {
			return r.IsVerdict() || r.Step == Observed
		}
		return r.IsVerdict() && r.Kind != protocol.KindDeposit && r.Parties[0].Account == *payer
	}
	r := h.reader()
	passed := 0
	err = h.eachHint(byPayer, within, func(hint index.Pair) (bool, error) {
		passed++
		found.IsCut = found.Read == maxTriesRead || passed > maxTriesPassed
		if found.IsCut || hint.Value < start {
			return !found.IsCut, nil
		}
		found.Read++
		var record Record
		counts, err := r.hintedRecord(address(hint.Value), &record)
		if counts && isWanted(&record) {
			counts, err = h.recordOnBranch(&record, address(hint.Value))
			if counts {
				found.Records = append(found.Records, record)
			}
		}
		return true, err
	})
	h.fillKeys(found.Records)
	return found, err
}
