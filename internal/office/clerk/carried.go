package clerk

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Carried is what the books of an earlier release knew of one ticket, from blocks that no follower may have now.
type Carried struct {
	Rider  protocol.Key `json:"-"`
	Sale   ledger.Payment
	Expiry protocol.Height

	IsPaid, HasFailed, IsRepaid, IsRefunded bool
	MayLackPassage                          bool
	Searched                                protocol.Height // a block up to which it had had no other repayment or refund
	RefundExpiry                            protocol.Height // of the last that the books signed
}

// Carry adds pieces of journals that older books had accepted, in the order in which they did, and what they knew of some tickets. It may be repeated.
func (c *Clerk) Carry(ctx context.Context, uploads []*gate.Upload, tickets []Carried) error {
	_, err := c.change(ctx, func(view booklog.View) (entries []booklog.Entry, err error) {
		arrivals := make([]*arrival, len(uploads))
		for i, upload := range uploads {
			arrivals[i] = &arrival{Upload: upload, records: recordsOf(upload)}
		}
		entries, err = takeUploads(view, slices.DeleteFunc(arrivals, func(a *arrival) bool { return a.File != nil }), true)
		if err != nil {
			return nil, err
		}
		var inFlight protocol.Height
		for i := range tickets {
			entries = append(entries, tickets[i].entries()...)
			inFlight = max(inFlight, tickets[i].RefundExpiry)
		}
		return append(entries, booklog.Entry{Name: shelfCarried.name(mark(inFlight))}), nil
	})
	return err
}

func (t *Carried) entries() []booklog.Entry {
	facts := &ledger.Facts{Rider: t.Rider}
	if t.IsPaid {
		facts.Payments = []ledger.Payment{t.Sale}
	}
	if t.HasFailed {
		facts.Failed = []protocol.Hash{t.Sale.ID}
	}
	entries := entriesOf(facts)
	if t.MayLackPassage {
		entries = append(entries, gapEntry(ledger.Gap{From: t.Expiry, Through: t.Expiry}))
	}
	if t.IsRepaid || t.IsRefunded || t.Searched != 0 {
		body, _ := json.Marshal(t) // it is plain data
		entries = append(entries, booklog.Entry{Name: shelfRiders.name(t.Rider[:], []byte{kindCarried}, t.Sale.ID[:]), Body: body})
	}
	return entries
}

// addAmends stands in for a repayment or a refund that the chain has not shown. The old books kept no ID of either.
func (t *Carried) addAmends(facts *ledger.Facts) {
	sale := t.Sale
	standIn := sha256.Sum256(append([]byte("amends of "), sale.ID[:]...))
	number := amends.Number(sale.ID)
	repays := func(p ledger.Payment) bool {
		return !p.Covered && p.Amount == sale.Amount && p.Order.Number() == number
	}
	if t.IsRepaid && !slices.ContainsFunc(facts.Payments, repays) {
		facts.Payments = append(facts.Payments, ledger.Payment{ID: standIn, Order: protocol.NewOrder(sale.Height, number), Amount: sale.Amount, Height: sale.Height})
	}
	if t.IsRefunded && !slices.ContainsFunc(facts.Payouts, func(p ledger.Payout) bool { return p.Refunds(sale) }) {
		facts.Payouts = append(facts.Payouts, ledger.Payout{ID: standIn, Amount: sale.Amount, Height: sale.Height, RefundOf: sale.ID})
	}
}
