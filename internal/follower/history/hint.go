package history

import (
	"encoding/binary"
	"errors"

	"github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A hint is a pair in an index: a name of 48 bits, and mostly an address. Names that are alike cost a
// wasted read, and nothing worse. There are several indexes, so that a crowded name slows no search by ID.
const (
	byID    = iota // records, and trailers by their blocks' hashes
	byOrder        // payments, by their payees and the numbers of their orders
	byOwner        // anchors and gifts
	byBurn         // places in the burn log, which are never pruned
	byPayer        // the tries that were paid, covered, declined or queued, by the numbers of their orders and then by their payers

	unusedBits = 16 // of a name
)

var indexNames = [...]string{byID: "ids", byOrder: "orders", byOwner: "lists", byBurn: "burned", byPayer: "payers"}

// The operator can post one failing payment any number of times. Ranking those
// last lets a search stop at the first of them.
const (
	rankDecisive     = 0
	rankFailedAtGate = 1 << unusedBits
)

const (
	listAnchors = iota << unusedBits // of an account
	listGifts                        // deposits that a key made for others
	listBurns                        // the indexes of those that pay a key
	listCarried                      // see carriedName
	listMask    = 3 << unusedBits
)

// idName is the beginning of a hash, so that a search can go by fewer bits too.
func idName(id *protocol.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:]) &^ (2*rankFailedAtGate - 1)
}

// spread makes names of numbers, by Fibonacci hashing.
func spread(number uint64) uint64 { return number * 0x9e3779b97f4a7c15 >> unusedBits << unusedBits }

func orderName(payee protocol.AccountIndex, order protocol.Order) uint64 {
	return spread(uint64(payee)*protocol.OrderNumbers + uint64(order.Number()))
}

// payerMask is the bits of a payerName that depend on the payer. The others are enough to find an order without one.
const payerMask = 1<<36 - 1

func payerName(payer protocol.AccountIndex, order protocol.Order) uint64 {
	return spread(uint64(order.Number()))&^payerMask | spread(uint64(payer))>>(64-36+unusedBits)<<unusedBits
}

func anchorsName(account protocol.AccountIndex) uint64 {
	return spread(uint64(account))&^listMask | listAnchors
}

func keyName(key *protocol.Key, list uint64) uint64 {
	return spread(binary.BigEndian.Uint64(key[protocol.KeySize-8:]))&^listMask | list
}

// hintsPerAdd is how many hints of one block gather, for all indexes together, before those get them. The
// first block of a follower that starts from a checkpoint holds every burn ever made.
const hintsPerAdd = 128 << 10

func hint[N ~uint64](hints *[]index.Pair, name uint64, value N) {
	*hints = append(*hints, index.Pair{Name: name, Value: uint64(value)})
}

// hintRecord indexes a record of the block that follows the tail. It needs no key of an open party.
func (h *History) hintRecord(r *Record, at address) error {
	name := idName(&r.ID)
	if r.Failure != "" && !r.Queued && !r.IsVerdict() {
		name |= rankFailedAtGate
	}
	hint(&h.hints[byID], name, at)
	if r.Nonce != 0 && (r.IsVerdict() || r.Step == Observed) {
		hint(&h.hints[byPayer], payerName(r.Parties[0].Account, r.Nonce.Order()), at)
	}
	switch {
	case (r.IsPayment() || r.Covered) && r.Nonce != 0:
		hint(&h.hints[byOrder], orderName(r.Parties[1].Account, r.Nonce.Order()), at)
	case r.IsGift():
		hint(&h.hints[byOwner], keyName(&r.From, listGifts), at)
	case r.Burned():
		hint(&h.hints[byBurn], keyName(&r.To, listBurns), r.Burn)
	}
	for i := range r.Parties {
		if party := &r.Parties[i]; party.anchored {
			hint(&h.hints[byOwner], anchorsName(party.Account), at)
		}
	}
	waiting := 0
	for i := range h.hints {
		waiting += len(h.hints[i])
	}
	if waiting < hintsPerAdd {
		return nil
	}
	// The indexes reach no further yet, so a crash has the whole block indexed again.
	return h.addHints()
}

// indexBlock ends the hints of the block at the tail.
func (h *History) indexBlock(block *Block) error {
	hint(&h.hints[byID], idName(&block.Hash), block.trailer)
	return h.addHints()
}

func (h *History) addHints() error {
	defer h.dropHints()
	for i, hints := range h.hints {
		if h.tail.trailer < h.indexed[i] {
			continue
		}
		if err := h.indexes[i].Add(hints, uint64(h.tail.trailer)); err != nil {
			return h.checked(err)
		}
	}
	return nil
}

func (h *History) dropHints() {
	for i := range h.hints {
		h.hints[i] = h.hints[i][:0]
	}
}

// eachHint visits the hints in a range for as long as visit returns true.
func (h *History) eachHint(by int, within index.Range, visit func(index.Pair) (bool, error)) (err error) {
	failure := h.indexes[by].Each(within, func(hint index.Pair) (more bool) {
		more, err = visit(hint)
		return more && err == nil
	})
	return errors.Join(err, h.checked(failure))
}

// eachOnBranch visits the records on the branch that the hints in a range lead to. The caller must check that each is
// one that it wants, and may not keep it.
func (h *History) eachOnBranch(by int, within index.Range, visit func(*Record, address) bool) error {
	r := h.reader()
	var record Record
	return h.eachHint(by, within, func(hint index.Pair) (bool, error) {
		at := address(hint.Value)
		found, err := r.hintedRecord(at, &record)
		if found {
			found, err = h.recordOnBranch(&record, at)
		}
		if !found {
			return true, err
		}
		h.fillKeysOf(&record)
		return visit(&record, at), nil
	})
}
