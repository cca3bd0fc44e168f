package audit

import (
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Most of an audit's time is misses in the cache, so it asks for memory ahead. These are only hints, and decide nothing.

const (
	requestsPerFetch = account.WarmAtOnce
	receiptsAhead    = 4
)

// fetchAuthors asks for what identify will read, a step for all of ops at a time. It guesses
// that the accounts were opened in the order of their slots.
func (e *execution) fetchAuthors(ops []protocol.Op) {
	h := e.history
	var float protocol.AccountIndex // how many come before them
	if h.ByDeposit {
		float = 1
	}
	keys := make([]*protocol.Key, 0, requestsPerFetch)
	for i := range ops {
		if from := ops[i].From - float; int(from) < h.Slots() {
			warm.Object(&h.series[seriesOf(uint32(from), false)])
			keys = append(keys, &h.Opened.Keys[from])
		}
	}
	for _, key := range keys {
		warm.Object(key)
	}
	account.Warm(&e.model.slots, nil, keys)
	rows := make([]*uint32, 0, requestsPerFetch)
	for i := range ops {
		if from := uint32(ops[i].From - float); int(from) < h.Slots() {
			sent := h.sentBy(from, false)
			if count := countOf(from, ops[i].Nonce); count < uint64(len(sent)) {
				warm.Object(&sent[count])
				rows = append(rows, &sent[count])
			}
		}
	}
	for _, row := range rows {
		warm.Object(&h.Rows[*row])
		warm.Object(&h.counts[*row])
		warm.Object(&h.fingerprints[*row])
	}
}

// fetchForReceipt asks for what observe will touch a few receipts from now.
func (e *execution) fetchForReceipt() {
	if len(e.authors) <= receiptsAhead {
		return
	}
	if by := e.authors[receiptsAhead]; by.found {
		warm.Object(&e.model.wallets[by.slot])
		warm.Object(&e.history.Outcomes[by.row])
	}
}
