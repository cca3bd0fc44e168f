package txindex

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// flushBlocks bounds the memtables of a node that indexes a whole chain at once, between two of its snapshots.
// Pebble never gives back what they have grown to (journal/decisions/300). It is nine hours of 2 s blocks.
const flushBlocks = 1 << 14

// change is one record to write or to delete.
type change struct {
	key     key
	delete  bool
	count   uint8
	numbers [3]uint64
}

// AddBlock adds the block that follows Reach().Height, and takes the burns that it paid off their lists.
func (x *Index) AddBlock(block *Block) error {
	reach := x.Reach()
	if block.Height != reach.Height+1 {
		return fmt.Errorf("the index reaches block %d, and was given block %d", reach.Height, block.Height)
	}
	reach.Height = block.Height
	changes := make([]change, 0, len(block.Requests)+3*len(block.Claims))
	for _, request := range block.Requests {
		numbers := [3]uint64{uint64(request.Height), uint64(request.QueueIndex)}
		changes = append(changes, change{key: requestKey(request.ID), count: 2, numbers: numbers})
	}
	for _, claim := range block.Claims {
		numbers := [3]uint64{uint64(claim.Payout.Height), claim.Payout.Tag, claim.Payout.Fingerprint}
		changes = append(changes, change{key: payoutKey(claim.Burn.Index), count: 3, numbers: numbers})
		if claim.Burn.Index < reach.Burns {
			changes = claim.Burn.appendChanges(changes, true)
		}
		reach.paidBelow = max(reach.paidBelow, claim.Burn.Index+1)
	}
	err := x.write(func(db *pebble.DB) error { return x.commit(db, changes, reach) })
	if err == nil && block.Height%flushBlocks == 0 {
		return x.Flush()
	}
	return err
}

// AddBurns lists the burns that follow Reach().Burns, apart from those that are paid already.
func (x *Index) AddBurns(burns []Burn) error {
	reach := x.Reach()
	for i := range burns {
		if burns[i].Index != reach.Burns {
			return fmt.Errorf("the index reaches %d burns, and was given burn %d", reach.Burns, burns[i].Index)
		}
		reach.Burns++
	}
	return x.write(func(db *pebble.DB) error {
		unpaid, err := withoutPaid(db, burns, &reach)
		if err != nil {
			return err
		}
		changes := make([]change, 0, 2*len(unpaid))
		for i := range unpaid {
			changes = unpaid[i].appendChanges(changes, false)
		}
		return x.commit(db, changes, reach)
	})
}

// withoutPaid takes consecutive burns.
func withoutPaid(db *pebble.DB, burns []Burn, reach *Reach) ([]Burn, error) {
	if len(burns) == 0 || burns[0].Index >= reach.paidBelow {
		return burns, nil
	}
	first := burns[0].Index
	from := payoutKey(first)
	to := payoutKey(burns[len(burns)-1].Index + 1)
	payouts, err := db.NewIter(&pebble.IterOptions{LowerBound: from.slice(), UpperBound: to.slice()})
	if err != nil {
		return nil, fmt.Errorf("listing the payouts from burn %d: %w", first, err)
	}
	paid := make([]bool, len(burns))
	for payouts.First(); payouts.Valid(); payouts.Next() {
		paid[burnIndexOf(payouts.Key())-first] = true
	}
	unpaid := slices.DeleteFunc(slices.Clone(burns), func(burn Burn) bool { return paid[burn.Index-first] })
	return unpaid, payouts.Close()
}

// nearlySorted orders changes by the first four bytes of their keys, and returns their
// places in the low half of each number. A memtable takes keys several times faster when
// they come about in order, and sorting whole keys would cost as much as that saves.
func nearlySorted(changes []change) []uint64 {
	order := make([]uint64, len(changes))
	for i := range changes {
		order[i] = uint64(binary.BigEndian.Uint32(changes[i].key.bytes[:]))<<32 | uint64(i)
	}
	slices.Sort(order)
	return order
}

// commit leaves a reach that comes with no change for the next flush to record. Pebble keeps every version of a record
// until then, and never makes its memtables smaller, so indexing old blocks would take memory by their number (journal/decisions/300).
func (x *Index) commit(db *pebble.DB, changes []change, reach Reach) error {
	x.committing.Lock()
	defer x.committing.Unlock()
	if len(changes) > 0 {
		if err := x.record(db, changes, reach); err != nil {
			return err
		}
	}
	x.reach.Store(&reach)
	return nil
}

// record writes changes together with the reach that they lead to, so that no crash parts them.
func (x *Index) record(db *pebble.DB, changes []change, reach Reach) error {
	batch := db.NewBatch()
	defer batch.Close()
	reachKey := newKey(prefixReach)
	err := batch.Set(reachKey.slice(), reach.encode(), nil)
	var value []byte
	order := nearlySorted(changes)
	for i := 0; i < len(order) && err == nil; i++ {
		c := &changes[uint32(order[i])]
		if c.delete {
			// A burn is listed once and paid once. That allows the kind of tombstone
			// which goes with the record that it meets, and not only at the last level.
			err = batch.SingleDelete(c.key.slice(), nil)
		} else {
			value = appendNumbers(value[:0], c.numbers[:c.count]...)
			err = batch.Set(c.key.slice(), value, nil)
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return fmt.Errorf("writing to the index: %w", err)
	}
	x.recorded = reach
	return nil
}
