package office

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// logBatchBytes is how much of the log is read at a time.
const logBatchBytes = 4 << 20

// enterJournals enters in the books all that is new in the log.
func (o *Office) enterJournals(ctx context.Context) error {
	for ctx.Err() == nil {
		batch, err := o.readLog(o.books.summary().Entered, logBatchBytes)
		if err != nil {
			return err
		}
		terms := o.terms.Load() // after the log is read, since a gate shows its files before its journal
		if err := o.placeFares(terms); err != nil || len(batch) == 0 {
			return err
		}
		if err := o.enter(batch, terms); err != nil {
			return err
		}
	}
	return nil
}

func (o *Office) enter(batch []logged, terms *terms) error {
	uploads := make([]*gate.Upload, len(batch))
	err := inParallel(len(batch), func(i int) (err error) {
		uploads[i], err = batch[i].parse(o.chain)
		return err
	})
	if err != nil {
		return err
	}
	var others Figures // of the scans that were for no fare
	var ids []fareKey
	var payers []*protocol.Key // nil unless the account is needed
	var passed []tapRef        // the opening whose passage each is, if any
	pairs := o.store.newPairing()
	for u, upload := range uploads {
		for i := range upload.Records {
			record := &upload.Records[i]
			if !record.Event.IsOfFare() {
				others.count(record.Event)
				continue
			}
			ids = append(ids, keyOf(record.ID, record.Payment.Expiry))
			opening, err := pairs.take(fareAt{ids[len(ids)-1], upload.Gate}, record.Event, tapRef{batch[u].arrival, uint32(i)})
			if err != nil {
				return err
			}
			passed = append(passed, opening)
			payers = append(payers, nil)
			if record.Event == gate.OpenedAtRisk {
				payers[len(payers)-1] = &record.Payment.From
			}
		}
	}
	accounts, err := o.riders.accountsOf(payers)
	if err != nil {
		return err
	}

	height := o.Height()
	now := o.config.Now()
	return o.books.update(ids, func(fares []*fare, totals *totals, c change) {
		pairs.write(c)
		totals.Taps += others.Taps
		totals.Refused += others.Refused
		next := 0
		for u, upload := range uploads {
			arrived := cmp.Or(batch[u].height, height) // a backup may have it from long ago
			for i := range upload.Records {
				record := &upload.Records[i]
				if !record.Event.IsOfFare() {
					continue
				}
				age := lateness(terms.agency, upload.Time.Sub(record.Time))
				fares[next].countPassages(record.Event, passed[next])
				enterRecord(c, totals, terms.mayBeFare, fares[next], record, tapRef{batch[u].arrival, uint32(i)}, accounts[next], arrived.Minus(age))
				next++
			}
			if upload.Completes == o.run {
				report := heard{Height: batch[u].height, TimeMs: upload.Time.UnixMilli(), Sealed: min(upload.Sealed, batch[u].height)}
				o.books.noteHeard(c, upload.Gate, report, now)
			}
			if len(upload.Records) == 0 {
				c.delete(tableLog.key(number(batch[u].arrival)))
			}
			totals.Entered = batch[u].arrival
		}
	})
}

func blocksIn(agency *gate.Agency, span time.Duration) protocol.Height {
	return protocol.Height(max(0, span) / agency.BlockTime())
}

// usualWait is more than a record waits at a gate that reaches the office, and far less than a fare takes to become a debt.
const usualWait protocol.Height = 32

// lateness lets a record that comes late, or again after a restore, be due as soon as if it had come at once.
func lateness(agency *gate.Agency, waited time.Duration) protocol.Height {
	blocks := blocksIn(agency, waited)
	if blocks <= usualWait { // so that a batch shares a list of the schedule
		return 0
	}
	return blocks
}

func enterRecord(c change, totals *totals, counts func(*protocol.Request) bool, f *fare, record *gate.Record, at tapRef, payer account, height protocol.Height) {
	if record.Event.HasPayment() && !counts(&record.Payment) {
		totals.Foreign++
		setAside(c, f, record, at)
	} else {
		totals.count(record.Event)
	}
	if record.Event == gate.OpenedAtRisk && payer == 0 {
		c.set(keyOf(record.ID, record.Payment.Expiry).append(tableNoAccount.key(record.Payment.From[:])), nil)
	}
	f.enter(record, at, payer, height)
}
