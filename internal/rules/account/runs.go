package account

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A large table is stored in runs of pages. A run is its pages as they once were, and then any number of lists of rows that have
// changed since. Like WritePacked, these forms are only for a node's own files and its Raft group (journal/decisions/730).

// usualRow is about the size of a packed one.
const usualRow = 32

// Run is the pages from one up to another. It may reach past the end of a table.
type Run struct{ From, To int }

// Runs cuts the table into runs of so many pages.
func (t *Table) Runs(pages int) (runs []Run) {
	for from := 0; from < len(t.pages); from += pages {
		runs = append(runs, Run{From: from, To: from + pages})
	}
	return runs
}

// Freeze returns what writes a run's pages as they are now, from any goroutine. It counts as a write to t.
func (t *Table) Freeze(run Run) func(*codec.Writer) {
	end := min(run.To, len(t.pages))
	for n := run.From; n < end; n++ {
		t.flags[n] &^= owned
	}
	frozen := &Table{pages: slices.Clone(t.pages[run.From:end]), length: min(t.length, end*PageSize) - run.From*PageSize}
	return frozen.WritePacked
}

// WriteRows writes some accounts, which must ascend.
func (t *Table) WriteRows(w *codec.Writer, accounts []int) {
	packed := make([]byte, 0, usualRow*len(accounts))
	var withLists []protocol.AccountIndex
	last := 0
	for some := range slices.Chunk(accounts, WarmAtOnce) {
		t.warmRows(some, false)
		for _, account := range some {
			i := protocol.AccountIndex(account)
			p := t.pages[i/PageSize]
			var r row
			p.load(&r, inPage(i))
			packed = r.appendTo(binary.AppendUvarint(packed, uint64(account-last)))
			last = account
			if p.hasLists(i) {
				withLists = append(withLists, i)
			}
		}
	}
	w.Bytes(packed)
	w.Len(len(withLists))
	var scratch gapScratch
	for _, i := range withLists {
		p := t.pages[i/PageSize]
		w.Uint(uint64(i))
		writeGaps(w, p.plain.get(i, scratch[:]))
		writeGaps(w, p.wideOrders.gaps[i])
	}
}

// hasLists reports whether an account has gaps that are not in its row.
func (p *page) hasLists(i protocol.AccountIndex) bool {
	return p.plain.count(i) > 0 || p.wideOrders.gaps != nil && len(p.wideOrders.gaps[i]) > 0
}

// Differences returns the accounts of a run that an older table lacks, or has otherwise.
func (t *Table) Differences(older *Table, run Run) (accounts []int) {
	var ours, theirs row
	var scratch [2]gapScratch
	for account := run.From * PageSize; account < min(t.length, run.To*PageSize); account++ {
		i := protocol.AccountIndex(account)
		same := older.Has(i)
		if same {
			p := t.pages[i/PageSize]
			old := older.pages[i/PageSize]
			p.load(&ours, inPage(i))
			old.load(&theirs, inPage(i))
			same = ours.equal(&theirs) && slices.Equal(p.plain.get(i, scratch[0][:]), old.plain.get(i, scratch[1][:])) &&
				slices.Equal(p.wideOrders.gaps[i], old.wideOrders.gaps[i])
		}
		if !same {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// Extend raises the number of accounts. The table is of no use until ReadRows has been called for each of its runs.
// Different runs may be read at the same time. No account counts as changed by that.
func (t *Table) Extend(accounts int) {
	for len(t.pages)*PageSize < accounts {
		t.addPage(new(page), 0)
	}
	t.length = max(t.length, accounts)
}

// ReadPages gives a run that Extend has added the pages that Freeze wrote.
func (t *Table) ReadPages(r *codec.Reader, run Run) {
	left := r.Uint()
	if left > uint64(min(t.length, run.To*PageSize)-run.From*PageSize) {
		r.Fail(errBadPage)
	}
	for n := run.From; left > 0 && r.OK(); n++ {
		p := t.pages[n]
		size := int(min(left, PageSize))
		_, err := p.readRows(r.Bytes(), size, !isPackable(n, size))
		r.Fail(err)
		p.plain.read(r)
		p.wideOrders.read(r)
		left -= uint64(size)
	}
}

// ReadRows brings a run up to date with all the lists of WriteRows that are left to read.
func (t *Table) ReadRows(r *codec.Reader, run Run) {
	run.To = min(run.To, len(t.pages))
	for n := run.From; n < run.To; n++ {
		for size := min(PageSize, t.length-n*PageSize); t.pages[n].isFlat() && len(t.pages[n].balances) < size; {
			t.own(n).add(new(row))
		}
	}
	first := uint64(run.From * PageSize)
	end := uint64(min(t.length, run.To*PageSize))
	for r.More() {
		d := fields.NewDecoder(r.Bytes())
		for i := uint64(0); d.More(); {
			i += d.Varint()
			var changed row
			changed.decode(&d)
			d.Require(first <= i && i < end)
			if !d.Failed() {
				t.own(int(i/PageSize)).setRow(protocol.AccountIndex(i), &changed)
			}
		}
		for range r.Each {
			i := r.Uint()
			d.Require(first <= i && i < end)
			if d.Failed() {
				break
			}
			p := t.own(int(i / PageSize))
			p.plain.set(protocol.AccountIndex(i), readGaps(r, nil))
			p.wideOrders.set(protocol.AccountIndex(i), readGaps(r, nil))
		}
		if d.Failed() {
			r.Fail(errBadPage)
		}
	}
	var room []byte
	for n := run.From; n < run.To; n++ {
		if rows := len(t.pages[n].balances); rows >= packAfter && isPackable(n, min(PageSize, t.length-n*PageSize)) {
			t.own(n).pack(&room)
			t.flags[n] &^= packDue | packNow
		}
	}
}

// setRow also takes away the account's gaps that are not in its row.
func (p *page) setRow(i protocol.AccountIndex, r *row) {
	if p.hasLists(i) {
		p.plain.set(i, nil)
		p.wideOrders.set(i, nil)
	}
	slot, found := p.slot(inPage(i))
	if !found {
		p.hide(inPage(i), p.balance(inPage(i)), r)
		return
	}
	p.balances[slot] = r.balance
	p.orders[slot] = r.orders
	p.setNext(slot, r.next)
	p.shelf.put(slot, r.record)
}
