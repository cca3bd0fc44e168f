package clerk

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file is the log's format.

// shelf is the first byte of an entry's name. Where a name ends in a mark, only the highest mark counts.
type shelf byte

const (
	shelfChain    shelf = 'c' // mark: the final block up to which the log has the chain. The body is its clock
	shelfEnrolled shelf = 'e' // gate. The body is its name
	shelfRetired  shelf = 'f' // gate
	shelfGaps     shelf = 'g' // the first and the last expiry
	shelfSealed   shelf = 'h' // mark: the expiry that every gate has sealed
	shelfPieces   shelf = 'j' // segment ‖ mark: how much of it the log has
	shelfRiders   shelf = 'r' // rider ‖ kind ‖ what tells it from others of its kind
	shelfSeals    shelf = 's' // gate ‖ mark: the expiry that it has sealed
	shelfTickets  shelf = 't' // as a rider's record, but with no rider: it has no payment, and none came in the same upload
)

func (s shelf) name(parts ...[]byte) []byte {
	return slices.Concat(append([][]byte{{byte(s)}}, parts...)...)
}

// The kinds of a rider's entries. The body of a record is the gate's key and then the record. That of any other is JSON.
const (
	kindAdjustment  = 'a'
	kindEntitlement = 'e'
	kindFailed      = 'f'
	kindPermit      = 'm'
	kindPayout      = 'o'
	kindPayment     = 'p'
	kindRequest     = 'q'
	kindRecord      = 't' // ticket ‖ time ‖ event ‖ segment
)

func number[N ~uint64](n N) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// mark sorts the highest first.
func mark[N ~uint64](n N) []byte { return number(^n) }

// highest returns the highest mark after a prefix, or 0, and its entry's body.
func highest(view booklog.View, prefix []byte) (n uint64, body []byte, err error) {
	first, err := view.Scan(prefix, nil, 1)
	switch {
	case err != nil:
		return 0, nil, fmt.Errorf("reading the mark of %q: %w", prefix[0], err)
	case len(first) == 0:
		return 0, nil, nil
	case len(first[0].Name) != len(prefix)+8:
		return 0, nil, damaged(first[0])
	}
	return ^binary.BigEndian.Uint64(first[0].Name[len(prefix):]), first[0].Body, nil
}

func damaged(entry booklog.Entry) error {
	return protocol.Malformed.With("the entry %x of the agency's log is damaged, or of a later release", entry.Name)
}

func each(view booklog.View, prefix []byte, visit func(booklog.Entry) error) error {
	return booklog.Each(view, prefix, visit) // as it is: the log says what failed, and so does visit
}

// entriesOf leaves out the taps. A fact that has no ID is named by its content.
func entriesOf(facts *ledger.Facts) (entries []booklog.Entry) {
	add := func(kind byte, id *protocol.Hash, fact any) {
		body, _ := json.Marshal(fact) // it is given only plain data
		if id == nil {
			id = new(protocol.Hash(sha256.Sum256(body)))
		}
		entries = append(entries, booklog.Entry{Name: shelfRiders.name(facts.Rider[:], []byte{kind}, id[:]), Body: body})
	}
	for _, adjustment := range facts.Adjustments {
		add(kindAdjustment, &adjustment.ID, adjustment)
	}
	for _, entitlement := range facts.Entitlements {
		add(kindEntitlement, nil, entitlement)
	}
	for _, id := range facts.Failed {
		add(kindFailed, &id, id)
	}
	for _, permit := range facts.Permits {
		add(kindPermit, nil, permit)
	}
	for _, payout := range facts.Payouts {
		add(kindPayout, &payout.ID, payout)
	}
	for _, payment := range facts.Payments {
		add(kindPayment, &payment.ID, payment)
	}
	for _, height := range facts.Requests {
		add(kindRequest, nil, height)
	}
	return entries
}

// addFact reverses entriesOf for one entry, and reports whether it could.
func addFact(facts *ledger.Facts, kind byte, body []byte) bool {
	switch kind {
	case kindAdjustment:
		return addDecoded(&facts.Adjustments, body)
	case kindEntitlement:
		return addDecoded(&facts.Entitlements, body)
	case kindFailed:
		return addDecoded(&facts.Failed, body)
	case kindPermit:
		return addDecoded(&facts.Permits, body)
	case kindPayout:
		return addDecoded(&facts.Payouts, body)
	case kindPayment:
		return addDecoded(&facts.Payments, body)
	case kindRequest:
		return addDecoded(&facts.Requests, body)
	}
	return false
}

func addDecoded[T any](facts *[]T, body []byte) bool {
	var fact T
	err := json.Unmarshal(body, &fact)
	*facts = append(*facts, fact)
	return err == nil
}
