package office

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// FileName is where, in its directory, an office leaves the agency's file for whoever sets up a gate.
const FileName = "agency.txt"

// terms is the agency's file, and what its earlier ones charged.
type terms struct {
	File   []byte
	Prices []price
	agency *gate.Agency // nil until this run has signed the file
}

type price struct {
	Payee protocol.Key
	Fare  protocol.Amount
}

// isFare keeps a thief of a gate's key from having any other payment refunded.
func (t *terms) isFare(payment *protocol.Request) bool {
	return slices.Contains(t.Prices, priceOf(payment))
}

// mayBeFare also takes a smaller payment to the same payee, since a fare may have risen under books that are lost.
// That is counted and billed, but not refunded.
func (t *terms) mayBeFare(payment *protocol.Request) bool {
	return slices.ContainsFunc(t.Prices, func(p price) bool { return p.Payee == payment.To && payment.Amount <= p.Fare })
}

func (o *Office) loadTerms() error {
	stored := new(terms)
	o.terms.Store(stored)
	return o.store.getState("terms", stored)
}

// signTerms makes a new file at each start, and whenever the terms change. Its serial is the time,
// so that it is above that of any file which was signed after these books were backed up.
func (o *Office) signTerms() error {
	o.signing.Lock()
	defer o.signing.Unlock()
	last := o.terms.Load()
	signed, err := gate.ParseAgency(last.File)
	if err != nil { // there is none
		return o.signAbove(0, last.Prices)
	}
	agency := o.config.Terms()
	agency.Serial = signed.Serial
	agency.Succeed(signed, o.config.Now(), o.overlap())
	if file, _ := agency.Sign(o.config.Key); last.agency != nil && bytes.Equal(file, last.File) {
		return nil
	}
	return o.signAbove(signed.Serial, last.Prices)
}

// learnTerms takes in a file that a gate has gone by. If that would keep out the present one, it signs a later.
func (o *Office) learnTerms(file []byte) error {
	shown, err := o.Agency().ParseOther(file)
	if err != nil {
		return protocol.Malformed.With("the gate has shown a file that is not the agency's: %v", err)
	}
	o.signing.Lock()
	defer o.signing.Unlock()
	next := *o.terms.Load()
	known := len(next.Prices)
	next.Prices = withPrice(next.Prices, shown)
	switch {
	case shown.Serial >= next.agency.Serial && !reflect.DeepEqual(shown, next.agency):
		return o.signAbove(shown.Serial, next.Prices)
	case len(next.Prices) > known:
		return o.keepTerms(&next)
	}
	return nil
}

func (o *Office) overlap() time.Duration { return cmp.Or(o.config.Overlap, gate.DefaultOverlap) }

func withPrice(prices []price, agency *gate.Agency) []price {
	if named := (price{agency.Payee, agency.Fare}); !slices.Contains(prices, named) {
		return append(slices.Clip(prices), named)
	}
	return prices
}

func (o *Office) signAbove(serial uint64, prices []price) error {
	agency := o.config.Terms()
	agency.Key = o.config.Key.Key()
	agency.Serial = max(serial+1, uint64(o.config.Now().Unix()))
	if last, err := gate.ParseAgency(o.terms.Load().File); err == nil {
		agency.Succeed(last, o.config.Now(), o.overlap())
	}
	file, err := agency.Sign(o.config.Key)
	if err != nil {
		return fmt.Errorf("the agency's terms: %w", err)
	}
	signed, err := gate.ParseAgency(file) // which has the notice too
	if err != nil {
		return fmt.Errorf("the agency's terms: %w", err)
	}
	if err := o.keepTerms(&terms{File: file, Prices: withPrice(prices, signed), agency: signed}); err != nil {
		return err
	}
	return storeFailure(disk.WriteBytes(filepath.Join(o.config.Dir, FileName), file, 0o644))
}

func (o *Office) keepTerms(next *terms) error {
	c := o.store.begin()
	c.setState("terms", next)
	if last, err := gate.ParseAgency(o.terms.Load().File); err == nil && last.Fare != next.agency.Fare {
		o.riders.reprice(c, last.Fare, next.agency.Fare)
	}
	if err := c.commit(); err != nil {
		return err
	}
	if err := o.store.sync(); err != nil {
		return err
	}
	o.terms.Store(next)
	return nil
}

// Agency returns what the agency's file says, which the caller must not change.
func (o *Office) Agency() *gate.Agency { return o.terms.Load().agency }

// File implements [gate.Office].
func (o *Office) File(context.Context) ([]byte, error) { return slices.Clone(o.terms.Load().File), nil }
