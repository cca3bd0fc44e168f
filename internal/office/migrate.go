package office

import (
	"errors"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
)

// format 2 sets aside the records of an unknown price, notes each fare's first refusal, and knows a segment under any key.
// Format 3 adds the gates' seals to the log, which an older office could not read. It needs no conversion.
const format = 3

// conversion is what format 1 left in the log alone.
type conversion struct {
	terms    *terms
	unopened map[fareKey]bool // the fares that were sent, and opened no gate
	keptOut  int64            // how many of those were charged
	leftOut  map[fareKey]bool // those of an unknown price

	ids     []fareKey
	records []gate.Record
	places  []tapRef
}

// migrate converts books of format 1. The fares change at once, and the rest can be done again.
func (o *Office) migrate() error {
	before := o.books.summary()
	if before.Converted {
		return nil
	}
	if before.Entered > 0 {
		o.config.Log.Info("converting the books, which reads them once")
	}
	v := &conversion{terms: o.terms.Load(), unopened: map[fareKey]bool{}, leftOut: map[fareKey]bool{}}
	if err := errors.Join(v.readFares(o.store), o.convertLog(v, before.Entered)); err != nil {
		return err
	}
	return o.books.update(v.ids, func(fares []*fare, totals *totals, c change) {
		c.setState("horizon", time.Unix(0, int64(before.Entered)))
		totals.Converted = true
		totals.Taps += v.keptOut // each counts as cut off, until its refusal is noted
		totals.Refused += v.keptOut
		for i, f := range fares {
			if v.leftOut[v.ids[i]] {
				enterRecord(c, totals, v.terms.isFare, f, &v.records[i], v.places[i], 0, 0)
			} else {
				f.noteShut(v.places[i])
			}
		}
		totals.Foreign = before.Foreign
	})
}

func (v *conversion) readFares(s *store) (damage error) {
	err := s.scan(tableFares, nil, func(key, encoded []byte) bool {
		var f fare
		damage = f.decode(encoded)
		if f.isCutOff() {
			v.unopened[decodeKey(key)] = true
			if f.isKeptOut() {
				v.keptOut++
			}
		}
		return damage == nil
	})
	return errors.Join(err, storeFailure(damage))
}

func (o *Office) convertLog(v *conversion, entered arrival) error {
	for after := arrival(0); ; {
		batch, err := o.readLog(after, logBatchBytes)
		if err != nil || len(batch) == 0 {
			return err
		}
		c := o.store.begin()
		for _, entry := range batch {
			after = entry.arrival
			upload, err := entry.parse(o.chain)
			if err != nil {
				return err
			}
			if row := senderRow(upload); row != nil {
				c.set(row, upload.Gate[:])
			}
			for i := 0; i < len(upload.Records) && after <= entered; i++ {
				v.note(&upload.Records[i], tapRef{after, uint32(i)})
			}
		}
		if err := c.commit(); err != nil {
			return err
		}
	}
}

func (v *conversion) note(record *gate.Record, at tapRef) {
	id := keyOf(record.ID, record.Payment.Expiry)
	if record.Event.HasPayment() && !v.terms.isFare(&record.Payment) {
		v.leftOut[id] = true
	}
	if v.leftOut[id] || v.unopened[id] && endsTap(record.Event) {
		v.ids = append(v.ids, id)
		v.records = append(v.records, *record)
		v.places = append(v.places, at)
	}
}
