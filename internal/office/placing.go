package office

import (
	"bytes"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The office drops nothing that it cannot yet place. A fare at a price that it does not know to have named,
// or of a payer whose account it has not read, is entered like any other, and listed under what it waits for.

func (p price) encode() []byte { return slices.Concat(p.Payee[:], number(p.Fare)) }

func priceOf(payment *protocol.Request) price { return price{payment.To, payment.Amount} }

// setAside lists a record under its price. Its fare counts for nothing, and is never due, until that is known.
func setAside(c change, f *fare, record *gate.Record, at tapRef) {
	f.unplaced = true
	id := keyOf(record.ID, record.Payment.Expiry)
	row := tableUnplaced.key(priceOf(&record.Payment).encode(), id.append(nil), number(at.arrival), number(uint64(at.record)))
	c.set(row, []byte{byte(record.Event)})
}

// placeFares counts the records that were set aside under prices that have since become known.
func (o *Office) placeFares(terms *terms) error {
	for ; o.placed < len(terms.Prices); o.placed++ {
		for more := true; more; {
			var err error
			more, err = o.placeSome(terms.Prices[o.placed].encode())
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Office) placeSome(price []byte) (more bool, err error) {
	var rows [][]byte
	var ids []fareKey
	var events []gate.Event
	err = o.store.scan(tableUnplaced, price, func(key, event []byte) bool {
		id, found := bytes.CutPrefix(key, price)
		if found {
			rows = append(rows, tableUnplaced.key(key))
			ids = append(ids, decodeKey(id))
			events = append(events, gate.Event(event[0]))
		}
		return found && len(ids) < reviewBatch
	})
	if err != nil || len(ids) == 0 {
		return false, err
	}
	return true, o.books.update(ids, func(fares []*fare, totals *totals, c change) {
		for i, f := range fares {
			c.delete(rows[i])
			totals.Foreign--
			totals.count(events[i])
			f.unplaced = false
			if f.isKnown() {
				f.lookBy(o.Height())
			}
		}
	})
}

// placeRiders counts rides at risk against the accounts that have been read since they were entered.
func (o *Office) placeRiders() error {
	for from := []byte(nil); ; {
		var listed [][]byte
		var payers []*protocol.Key
		err := o.store.scan(tableNoAccount, from, func(key, _ []byte) bool {
			listed = append(listed, slices.Clone(key))
			payers = append(payers, new(protocol.Key(key)))
			return len(listed) < reviewBatch
		})
		if err != nil || len(listed) == 0 {
			return err
		}
		from = slices.Concat(listed[len(listed)-1], []byte{0})
		accounts, err := o.riders.accountsOf(payers)
		if err != nil {
			return err
		}
		var found []int
		var ids []fareKey
		for i, key := range listed {
			if accounts[i] != 0 {
				found = append(found, i)
				ids = append(ids, decodeKey(key[protocol.KeySize:]))
			}
		}
		err = o.books.update(ids, func(fares []*fare, _ *totals, c change) {
			for n, i := range found {
				fares[n].account = accounts[i]
				c.delete(tableNoAccount.key(listed[i]))
			}
		})
		if err != nil {
			return err
		}
	}
}
