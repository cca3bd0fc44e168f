package bridge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file has the accounts as programs from before version 5 read and write them: the base accounts' keys, their
// funds in the same order, the rollup accounts' keys, and pages of activity. Nothing depends on that order.

const activitiesPerPage = 256

// baseKeys yields the key of each base account, those of the genesis first. The accounts must be packed.
func (a *accounts) baseKeys(yield func(*protocol.Key) bool) {
	keys := a.rows.genesis.Keys
	for i := range keys {
		if !yield(&keys[i]) {
			return
		}
	}
	a.laterBaseKeys(yield)
}

func (a *accounts) laterBaseKeys(yield func(*protocol.Key) bool) {
	for key := range a.rows.allByKey() {
		if !a.rows.listed.Has(&key) && !a.opened.Has(&key) && !yield(&key) {
			return
		}
	}
	for i := len(a.rows.genesis.Balances); i < a.opened.Len(); i++ {
		if key := a.opened.Key(protocol.AccountIndex(i)); !a.rows.listed.Has(key) && !yield(key) {
			return
		}
	}
}

// writeListed takes what writes the funds. The accounts must be packed.
func (a *accounts) writeListed(w *codec.Writer, writeFunds func(*codec.Writer)) {
	w.Len(a.count - len(a.rows.genesis.Keys))
	for key := range a.laterBaseKeys {
		w.Fixed(key[:])
	}
	writeFunds(w)
	a.opened.Write(w)
	a.writeActivityPages(w)
}

// writeFunds writes what account.ReadTable reads.
func (a *accounts) writeFunds(w *codec.Writer) {
	w.Len(a.count)
	var i protocol.AccountIndex
	for key := range a.baseKeys {
		var f funds
		if int(i) < len(a.rows.genesis.Balances) { // which spares finding millions of keys
			f = a.rows.riderFunds(i, key)
		} else {
			f, _ = a.funds(key)
		}
		i++
		listed := f.nonces().listed()
		w.Uint(uint64(f.balance))
		w.Uint(uint64(listed.Next))
		w.Len(len(listed.Gaps))
		for _, gap := range listed.Gaps {
			w.Uint(uint64(gap.From))
			w.Uint(uint64(gap.To))
		}
	}
}

// writePackedFunds writes what account.ReadPackedTable reads.
func (a *accounts) writePackedFunds(w *codec.Writer) {
	var table account.Table
	if err := codec.Decode(codec.Encode(a.writeFunds), func(r *codec.Reader) { table = account.ReadTable(r) }); err != nil {
		w.Abandon(fmt.Errorf("%w: %v", ErrBroken, err))
	}
	table.WritePacked(w)
}

// writeActivityPages writes the pages that are not all zero, each after its number.
func (a *accounts) writeActivityPages(w *codec.Writer) {
	var pages []protocol.AccountIndex
	for i := 0; i < a.opened.Len(); i++ {
		if a.rows.activity(protocol.AccountIndex(i)) != (Activity{}) {
			pages = append(pages, protocol.AccountIndex(i/activitiesPerPage))
			i |= activitiesPerPage - 1
		}
	}
	w.Len(len(pages))
	for _, n := range pages {
		w.Uint(uint64(n))
		for i := range protocol.AccountIndex(activitiesPerPage) {
			activity := a.rows.activity(n*activitiesPerPage + i)
			for _, height := range activity.fields() {
				w.Uint(uint64(*height))
			}
		}
	}
}

var errMisfit = errors.New("the bridge's parts do not fit together")

// readListed fills in new accounts.
func (a *accounts) readListed(r *codec.Reader, readFunds func(*codec.Reader) account.Table) {
	var later []protocol.Key
	for range r.Each {
		later = append(later, r.Key())
	}
	table := readFunds(r)
	a.opened.Read(r)
	a.readActivityPages(r)
	a.count += len(later)
	if table.Len() != a.count {
		r.Fail(errMisfit)
	}
	if !r.OK() {
		return
	}
	genesis := a.rows.genesis
	var e edits
	seen := make([]bool, a.opened.Len())
	for n := range a.count {
		i := protocol.AccountIndex(n)
		f := fundsOf(table.Balance(i), table.Nonces(i))
		if n < len(genesis.Balances) {
			seen[n] = true
			if f != a.rows.firstFunds(i) {
				a.rows.setFunds(&e, &genesis.Keys[n], f, &a.opened)
			}
			continue
		}
		var key *protocol.Key
		if n < len(genesis.Keys) {
			key = &genesis.Keys[n]
		} else {
			key = &later[n-len(genesis.Keys)]
		}
		rider, isRider := a.opened.Find(key)
		switch {
		case isRider && !seen[rider]:
			seen[rider] = true
		case isRider || n >= len(genesis.Keys) && (a.rows.listed.Has(key) || a.rows.byKey.Has(*key)):
			r.Fail(fmt.Errorf("key %v is listed twice", *key))
			return
		case n < len(genesis.Keys) && f == funds{balance: genesis.BaseBalances[n]}:
			continue
		}
		a.rows.setFunds(&e, key, f, &a.opened)
	}
	e.applyTo(&a.rows.funds)
	if slices.Contains(seen, false) {
		r.Fail(errors.New("a rollup account has no base account"))
	}
}

func (a *accounts) readActivityPages(r *codec.Reader) {
	var page [activitiesPerPage]Activity
	var e edits
	riders := a.opened.Len()
	next := 0
	for range r.Each {
		n := r.Uint()
		if n > uint64(riders/activitiesPerPage) || int(n) < next {
			r.Fail(errors.New("a page of activity belongs to no account, or is out of order"))
			return
		}
		for i := range page {
			for _, height := range page[i].fields() {
				*height = r.Height()
			}
		}
		next = int(n) + 1
		first := int(n) * activitiesPerPage
		end := min(riders, first+activitiesPerPage)
		a.rows.riders = max(a.rows.riders, first) // with no origin, the pages that were left out read as zero
		a.rows.cover(max(a.rows.riders, end), func(i protocol.AccountIndex) Activity { return page[i%activitiesPerPage] })
		for i := first; i < end; i++ {
			a.rows.setActivity(&e, protocol.AccountIndex(i), page[i-first])
		}
		e.applyTo(&a.rows.activities)
	}
	a.rows.riders = riders
}
