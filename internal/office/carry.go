package office

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Payees returns each that the books know the agency to have named.
func (o *Office) Payees() (payees []protocol.Key) {
	for _, named := range o.terms.Load().Prices {
		if !slices.Contains(payees, named.Payee) {
			payees = append(payees, named.Payee)
		}
	}
	return payees
}

// CarryOver puts these books in a clerk's log: the gates, their journals, the chain, and whatever the books know of blocks that
// the follower no longer has. It changes nothing here, and may be repeated. The office must not be running meanwhile.
func (o *Office) CarryOver(ctx context.Context, to *clerk.Clerk) error {
	if untold := o.books.summary().Untold; untold > 0 { // the formula would take them for unpaid
		return protocol.Unavailable.With("%d fares are unsettled for want of old blocks: list a follower that keeps them all", untold)
	}
	for key, name := range o.config.Gates() {
		if err := to.Enrol(ctx, key, name); err != nil {
			return fmt.Errorf("enrolling %s: %w", name, err)
		}
	}
	if err := o.carryJournals(ctx, to); err != nil {
		return fmt.Errorf("carrying the journals over: %w", err)
	}
	if err := to.ReadKeptChain(ctx); err != nil {
		return fmt.Errorf("carrying the chain over: %w", err)
	}
	var failure error
	err := o.store.scan(tableFares, nil, func(key, encoded []byte) bool {
		var f fare
		failure = storeFailure(f.decode(encoded))
		if failure == nil && f.isKnown() {
			failure = o.carryFare(ctx, to, &f)
		}
		return failure == nil
	})
	return errors.Join(err, failure)
}

func (o *Office) carryJournals(ctx context.Context, to *clerk.Clerk) error {
	for after := arrival(0); ; {
		batch, err := o.readLog(after, logBatchBytes)
		if err != nil || len(batch) == 0 {
			return err
		}
		for _, entry := range batch {
			after = entry.arrival
			upload, err := entry.parse(o.chain)
			if err != nil {
				return err
			}
			if err := to.Carry(ctx, upload); err != nil {
				return fmt.Errorf("the upload of %v: %w", upload.Time, err)
			}
		}
	}
}

// carryFare adds the fare's payment, repayment and refund, each only if the chain has not shown it. The log reads only later blocks from now on.
func (o *Office) carryFare(ctx context.Context, to *clerk.Clerk, f *fare) error {
	records, err := o.store.readRecords(o.chain, []tapRef{f.shown})
	if err != nil {
		return err
	}
	shown := records[0]
	_, known, err := to.Account(ctx, shown.Payment.From)
	if err != nil {
		return fmt.Errorf("reading the account of %v: %w", shown.Payment.From, err)
	}
	sale := ledger.Payment{ID: shown.ID, Order: shown.Payment.Nonce.Order(), Amount: ledger.Cents(f.amount), Height: f.firstTap()}
	standIn := sha256.Sum256(append([]byte("amends of "), shown.ID[:]...)) // the books have no ID for either
	repays := func(p ledger.Payment) bool {
		return p.Amount == sale.Amount && p.Order.Number() == amends.Number(sale.ID)
	}
	missing := &ledger.Facts{Rider: shown.Payment.From}
	switch {
	case f.paysForRide():
		missing.Payments = []ledger.Payment{sale}
	case f.isUnpaid() && f.isRepaid() && !slices.ContainsFunc(known.Payments, repays):
		missing.Payments = []ledger.Payment{{ID: standIn, Order: f.repayOrder(sale.ID, shown.Payment.Nonce), Amount: sale.Amount, Height: sale.Height}}
	}
	if f.isUnpaid() {
		missing.Failed = []protocol.Hash{sale.ID}
	}
	if f.refunded && !slices.ContainsFunc(known.Payouts, func(p ledger.Payout) bool { return p.Refunds(sale) }) {
		missing.Payouts = []ledger.Payout{{ID: standIn, Amount: sale.Amount, RefundOf: sale.ID}}
	}
	if f.isKeptOut() && !f.refunded && (f.outlived || o.books.mayLackPassage(f, shown.Time)) {
		err = to.NoteGap(ctx, ledger.Gap{From: f.expiry, Through: f.expiry})
	}
	if err := errors.Join(err, to.Note(ctx, missing)); err != nil {
		return fmt.Errorf("carrying the fare %v over: %w", sale.ID, err)
	}
	return nil
}
