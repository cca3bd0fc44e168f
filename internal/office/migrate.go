package office

import "github.com/kestrel-transit/kestrel/gate"

// format 2 sets aside the records of an unknown price. Format 1 left them in the log alone.
const format = 2

// migrate sets aside, in one change, the records that format 1 left out.
func (o *Office) migrate() error {
	before := o.books.summary()
	if before.SetsAside {
		return nil
	}
	terms := o.terms.Load()
	isLeftOut := map[fareKey]bool{}
	var ids []fareKey
	var records []gate.Record
	var places []tapRef
	for after := arrival(0); before.Foreign > 0 && after < before.Entered; {
		batch, err := o.readLog(after, logBatchBytes)
		if err != nil {
			return err
		}
		after = before.Entered // unless the log has more
		for _, entry := range batch {
			after = entry.arrival
			upload, err := entry.parse(o.chain)
			if err != nil {
				return err
			}
			for i, record := range upload.Records {
				id := keyOf(record.ID, record.Payment.Expiry)
				if after <= before.Entered && (isLeftOut[id] || record.Event.HasPayment() && !terms.isFare(&record.Payment)) {
					isLeftOut[id] = true
					ids = append(ids, id)
					records = append(records, record)
					places = append(places, tapRef{after, uint32(i)})
				}
			}
		}
	}
	return o.books.update(ids, func(fares []*fare, totals *totals, c change) {
		totals.SetsAside = true
		for i, f := range fares {
			enterRecord(c, totals, terms, f, &records[i], places[i], 0, 0)
		}
		totals.Foreign = before.Foreign
	})
}
