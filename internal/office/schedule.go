package office

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The schedule is lists of fares, each under a height. Every fare that is ever to be looked up is in a list under the height
// at which it is due. It may be in older lists too: those are never edited, so only the fare itself says when it is due.
// A row for each fare took three fifths of the books' writes (journal/decisions/304).

// reviewBatch is the most fares of a list, and about how many are looked up at a time.
const reviewBatch = 16_384

// schedule lists the fares that are due at a new height.
func (b *books) schedule(c change, ids []fareKey, before, after []fare) {
	lists := map[protocol.Height][]byte{}
	for i, id := range ids {
		if due := after[i].due; due != 0 && due != before[i].due {
			lists[due] = id.append(lists[due])
		}
	}
	for due, all := range lists {
		for list := range slices.Chunk(all, reviewBatch*fareKeySize) {
			b.totals.Lists++
			row := tableDue.key(number(due), number(b.totals.Lists))
			c.set(row, list)
			if bytes.Compare(row[1:], b.dueFrom) < 0 {
				b.dueFrom = row[1:]
			}
		}
	}
}

func appendListed(ids []fareKey, list []byte) []fareKey {
	for encoded := range slices.Chunk(list, fareKeySize) {
		ids = append(ids, decodeKey(encoded))
	}
	return ids
}

// turn is the first few lists of the schedule, and their fares. Whoever gives
// a later height to each of those that is due deletes the lists, in the same change.
type turn struct {
	lists [][]byte // their rows
	ids   []fareKey
}

// due returns the next turn, which has no list if nothing is due by a height.
func (b *books) due(height protocol.Height) (next turn, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	from := b.dueFrom
	b.dueFrom = number(protocol.Never)
	err = b.store.scan(tableDue, from, func(key, list []byte) bool {
		if len(next.lists) == 0 {
			b.dueFrom = slices.Clone(key)
		}
		if protocol.Height(binary.BigEndian.Uint64(key)) > height {
			return false
		}
		next.lists = append(next.lists, tableDue.key(key))
		next.ids = appendListed(next.ids, list)
		return len(next.ids) < reviewBatch
	})
	return next, err
}

// overdue returns about a batch of the wanted fares that are listed by a height, from a row on, and the next row, or nil.
func (b *books) overdue(from []byte, height protocol.Height, isWanted func(fareKey) bool) (ids []fareKey, next []byte, err error) {
	b.mu.Lock()
	if bytes.Compare(from, b.dueFrom) < 0 {
		from = b.dueFrom
	}
	b.mu.Unlock()
	err = b.store.scan(tableDue, from, func(key, list []byte) bool {
		if protocol.Height(binary.BigEndian.Uint64(key)) > height {
			return false
		}
		if len(ids) >= reviewBatch {
			next = slices.Clone(key)
			return false
		}
		ids = append(ids, slices.DeleteFunc(appendListed(nil, list), func(id fareKey) bool { return !isWanted(id) })...)
		return true
	})
	slices.SortFunc(ids, fareKey.compare)
	return slices.Compact(ids), next, err
}

// hastenRidesAtRisk makes every ride that has had no verdict due. Lost books heard the gates
// in another order, and so may have looked one up sooner than these would, and found a debt.
func (b *books) hastenRidesAtRisk(height protocol.Height) (err error) {
	for from := []byte{}; from != nil && err == nil; {
		var ids []fareKey
		ids, from, err = b.overdue(from, protocol.Never, func(fareKey) bool { return true })
		err = errors.Join(err, b.update(ids, func(fares []*fare, _ *totals, _ change) {
			for _, f := range fares {
				if f.isUnsettled() && !f.confirmed {
					f.lookBy(height)
				}
			}
		}))
	}
	return err
}

// loadExposure counts each fare that is in the schedule once. No other has any exposure, or is in doubt.
func (b *books) loadExposure() (failure error) {
	var height protocol.Height
	var doubted []tapRef
	counted := map[fareKey]bool{} // at that height
	err := b.store.scan(tableDue, nil, func(key, list []byte) bool {
		if next := protocol.Height(binary.BigEndian.Uint64(key)); next != height {
			height = next
			counted = map[fareKey]bool{}
		}
		ids := appendListed(nil, list)
		var fares []fare
		fares, failure = b.read(ids)
		for i, id := range ids {
			if f := &fares[i]; f.due == height && (f.exposure() != 0 || f.isInDoubt()) && !counted[id] {
				counted[id] = true
				b.riders.expose(f.account, f.exposure())
				if f.isInDoubt() {
					doubted = append(doubted, f.shown)
				}
			}
		}
		return failure == nil
	})
	return errors.Join(err, failure, b.addDoubts(doubted, 1))
}
