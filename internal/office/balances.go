package office

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// balancesPage is how many accounts share a row of tableBalances.
	balancesPage = 1 << 16
	// changeSize is that of an account's index and its covers, in a row of tableChanges.
	changeSize = 4 + 1
)

// balances are the final ones of all accounts. Changes are stored as they come, and the pages written again once those take as many bytes.
type balances struct {
	covers  []uint8         // by index: how many fares the balance does
	fare    protocol.Amount // that covers counts in
	swept   swept
	isFresh bool // that reading was this run's, so they are no backup's

	changeRows, changeBytes int
}

// swept describes the last reading of the balances.
type swept struct {
	Done   bool
	Clock  protocol.Height // every balance is as of this clock, or a later one
	Height protocol.Height // and as of this block, or a later one
	Fare   protocol.Amount // in which they were all counted. In any other they are only the least that they can be
}

func (r *riders) load() error {
	pagesErr := r.store.scan(tableBalances, nil, func(_, page []byte) bool {
		r.covers = append(r.covers, page...)
		return true
	})
	changesErr := r.store.scan(tableChanges, nil, func(_, changes []byte) bool {
		r.changeRows++
		r.changeBytes += len(changes)
		for ; len(changes) >= changeSize; changes = changes[changeSize:] {
			if index := int(binary.BigEndian.Uint32(changes)); index < len(r.covers) {
				r.covers[index] = changes[4]
			} else {
				r.covers = append(r.covers, changes[4])
			}
		}
		return true
	})
	return errors.Join(pagesErr, changesErr, r.store.getState("swept", &r.swept), r.store.getState("fare", &r.fare))
}

// lastSweep also returns how many accounts have been read, and the fare that they are counted in.
func (r *riders) lastSweep() (swept, int, protocol.Amount) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.swept, len(r.covers), r.fare
}

func (r *riders) areFresh() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isFresh
}

// balance is one that a follower has given.
type balance struct {
	index  protocol.AccountIndex
	key    protocol.Key // zero if it came as a change
	amount protocol.Amount
}

// noteBalances takes in a new account only if it is the next, and comes with its key.
func (r *riders) noteBalances(balances []balance) error {
	c := r.store.begin()
	r.mu.Lock()
	defer r.mu.Unlock()
	var changes []byte
	for i := range balances {
		b := &balances[i]
		covers := uint8(min(b.amount/r.fare, math.MaxUint8))
		switch {
		case int(b.index) == len(r.covers) && b.key != protocol.Key{}:
			r.covers = append(r.covers, covers)
			r.expose(b.index, r.unplaced[b.key])
			delete(r.unplaced, b.key)
			c.set(tableAccounts.key(b.key[:]), number(account(b.index)+1))
		case int(b.index) < len(r.covers) && r.covers[b.index] != covers:
			r.covers[b.index] = covers
			r.judgeAgain(b.index)
		default:
			continue
		}
		changes = append(binary.BigEndian.AppendUint32(changes, uint32(b.index)), covers)
	}
	r.changeBytes += len(changes)
	if r.changeBytes > len(r.covers) {
		r.writePages(c)
	} else if len(changes) > 0 {
		c.set(tableChanges.key(number(uint64(r.changeRows))), changes)
		r.changeRows++
	}
	return c.commit()
}

func (r *riders) writePages(c change) {
	for page := 0; page*balancesPage < len(r.covers); page++ {
		c.set(tableBalances.key(number(uint64(page))), r.covers[page*balancesPage:min(len(r.covers), (page+1)*balancesPage)])
	}
	for row := range r.changeRows {
		c.delete(tableChanges.key(number(uint64(row))))
	}
	r.changeRows = 0
	r.changeBytes = 0
}

// reprice counts the least that each balance can be in a new fare, until it is read again.
func (r *riders) reprice(fare protocol.Amount) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.fare
	if fare == old {
		return nil
	}
	r.fare = fare
	r.funded = nil
	r.swept.Fare = 0
	for i, covers := range r.covers {
		r.covers[i] = uint8(min(protocol.Amount(covers)*old/fare, math.MaxUint8))
	}
	c := r.store.begin()
	c.setState("fare", fare)
	c.setState("swept", r.swept)
	r.writePages(c)
	return c.commit()
}

func (r *riders) noteSweep(done swept) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.swept = done
	r.isFresh = true
	c := r.store.begin()
	c.setState("swept", r.swept)
	return c.commit()
}
