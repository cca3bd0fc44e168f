package clerk

import (
	"context"
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Account returns a rider's, and the facts that it follows from.
func (c *Clerk) Account(ctx context.Context, rider protocol.Key) (account ledger.Account, facts *ledger.Facts, err error) {
	facts = &ledger.Facts{Rider: rider}
	err = c.eachRider(ctx, rider[:], func(hers *ledger.Facts, horizon *ledger.Horizon) {
		facts = hers
		account = ledger.Reckon(facts, c.Tariff, horizon)
	})
	return account, facts, err
}

// Accounts visits every rider's, as of one moment.
func (c *Clerk) Accounts(ctx context.Context, visit func(protocol.Key, ledger.Account)) error {
	return c.eachRider(ctx, nil, func(facts *ledger.Facts, horizon *ledger.Horizon) {
		visit(facts.Rider, ledger.Reckon(facts, c.Tariff, horizon))
	})
}

// eachRider reads the horizon and the facts in one view, so the horizon is never the newer.
func (c *Clerk) eachRider(ctx context.Context, prefix []byte, visit func(*ledger.Facts, *ledger.Horizon)) error {
	return c.read(ctx, func(view booklog.View) error {
		horizon, err := readHorizon(view)
		if err != nil {
			return err
		}
		var hers []booklog.Entry
		flush := func() error {
			if len(hers) == 0 {
				return nil
			}
			facts, err := c.readFacts(view, hers)
			if err == nil {
				visit(facts, horizon)
			}
			hers = nil
			return err
		}
		err = each(view, shelfRiders.name(prefix), func(entry booklog.Entry) (err error) {
			if len(entry.Name) <= kindAt {
				return damaged(entry)
			}
			if len(hers) > 0 && riderOf(entry) != riderOf(hers[0]) {
				err = flush()
			}
			hers = append(hers, entry)
			return err
		})
		if err != nil {
			return err
		}
		return flush()
	})
}

// kindAt is where the kind is in the name of a rider's entry.
const kindAt = 1 + protocol.KeySize

func riderOf(entry booklog.Entry) protocol.Key { return protocol.Key(entry.Name[1:kindAt]) }

func readHorizon(view booklog.View) (*ledger.Horizon, error) {
	_, clock, err := highest(view, shelfChain.name())
	if err != nil {
		return nil, err
	}
	sealed, _, err := highest(view, shelfSealed.name())
	if err != nil {
		return nil, err
	}
	horizon := &ledger.Horizon{Sealed: protocol.Height(sealed)}
	if len(clock) == 8 {
		horizon.Clock = heightAt(clock)
	}
	return horizon, each(view, shelfGaps.name(), func(entry booklog.Entry) error {
		if len(entry.Name) != 1+8+8 {
			return damaged(entry)
		}
		horizon.Gaps = append(horizon.Gaps, ledger.Gap{From: heightAt(entry.Name[1:]), Through: heightAt(entry.Name[9:])})
		return nil
	})
}

func heightAt(b []byte) protocol.Height { return protocol.Height(binary.BigEndian.Uint64(b)) }

func (c *Clerk) readFacts(view booklog.View, entries []booklog.Entry) (*ledger.Facts, error) {
	facts := &ledger.Facts{Rider: riderOf(entries[0])}
	var tickets []ticketRecords
	for _, entry := range entries {
		if kind := entry.Name[kindAt]; kind != kindRecord {
			if !addFact(facts, kind, entry.Body) {
				return nil, damaged(entry)
			}
			continue
		}
		r, err := c.decodeRecord(entry)
		if err != nil {
			return nil, err
		}
		if len(tickets) == 0 || tickets[len(tickets)-1][0].ID != r.ID { // a ticket's are side by side
			tickets = append(tickets, nil)
		}
		tickets[len(tickets)-1] = append(tickets[len(tickets)-1], r)
	}
	for _, records := range tickets {
		if records.mayLackPassage() {
			err := each(view, shelfTickets.name(records[0].ID[:]), func(entry booklog.Entry) error {
				r, err := c.decodeRecord(entry)
				records = append(records, r)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
		facts.Taps = append(facts.Taps, records.taps()...)
	}
	return facts, nil
}

func (c *Clerk) decodeRecord(entry booklog.Entry) (record, error) {
	decoded, err := gate.DecodeRecord(c.Chain, entry.Body[min(protocol.KeySize, len(entry.Body)):])
	if err != nil {
		return record{}, damaged(entry)
	}
	return record{Record: decoded, gate: protocol.Key(entry.Body)}, nil
}
