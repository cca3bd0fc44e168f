package office

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// refundedToo is the reason in the row of a fare whose passage was reported after its refund.
const refundedToo protocol.Code = "refunded"

// Tap is one line of the office's log.
type Tap struct {
	gate.Record
	Gate    string // its name, or its address if it is no longer enrolled
	Outcome Outcome
}

// Taps visits, in the order in which their journals came, the taps from one time and before another.
func (o *Office) Taps(ctx context.Context, from, before time.Time, visit func(Tap) error) error {
	after := arrivalAt(from.Add(-clockSlack))
	for ctx.Err() == nil {
		taps, last, err := o.tapsAfter(after)
		if err != nil || last == after {
			return err
		}
		for _, tap := range taps {
			if tap.Time.Before(from) || !tap.Time.Before(before) {
				continue
			}
			if err := visit(tap); err != nil {
				return err
			}
		}
		after = last
	}
	return context.Cause(ctx)
}

func (o *Office) tapsAfter(after arrival) (taps []Tap, last arrival, err error) {
	if err := o.store.enter(); err != nil {
		return nil, 0, err
	}
	defer o.store.leave()
	entered := o.books.summary().Entered
	batch, err := o.readLog(after, logBatchBytes)
	batch = slices.DeleteFunc(batch, func(entry logged) bool { return entry.arrival > entered })
	if err != nil || len(batch) == 0 {
		return nil, after, err
	}
	names := o.config.Gates()
	terms := o.terms.Load()
	var ids []fareKey
	var places []tapRef
	var gates []protocol.Key
	for _, entry := range batch {
		upload, err := entry.parse(o.chain)
		if err != nil {
			return nil, 0, err
		}
		name, enrolled := names[upload.Gate]
		if !enrolled {
			name = upload.Gate.String()
		}
		for i, record := range upload.Records {
			if (endsTap(record.Event) || record.Event == gate.Sent) && (!record.Event.IsOfFare() || terms.mayBeFare(&record.Payment)) {
				taps = append(taps, Tap{Record: record, Gate: name})
				ids = append(ids, keyOf(record.ID, record.Payment.Expiry))
				gates = append(gates, upload.Gate)
				places = append(places, tapRef{entry.arrival, uint32(i)})
			}
		}
	}
	fares, err := o.books.read(ids)
	for i := range taps {
		switch f := &fares[i]; {
		case !taps[i].Event.IsOfFare():
			taps[i].Outcome = Refused
		case f.unplaced, taps[i].Event == gate.Sent && (f.listedAt() != places[i] || !f.isKeptOut() && !f.inferred): // it has no row
		case f.listedAt() == places[i]:
			taps[i].Outcome = f.outcome()
			if f.refunded && taps[i].Outcome != Refunded {
				taps[i].Code = refundedToo
			}
		case isOpening(taps[i].Event):
			unpassed, err := o.store.get(fareAt{ids[i], gates[i]}.unpassedRow(places[i]))
			if err != nil {
				return nil, 0, err
			}
			taps[i].Outcome = ShownTwice
			if unpassed != nil {
				taps[i].Outcome = Refused
			}
		default:
			taps[i].Outcome = Refused
		}
	}
	taps = slices.DeleteFunc(taps, func(tap Tap) bool { return tap.Outcome == "" })
	return taps, batch[len(batch)-1].arrival, err
}
