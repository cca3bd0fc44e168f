package account

import (
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// PageSize is how many accounts are copied together when a clone diverges.
const PageSize = 1024

// wideWindow is the number of gaps from which a window is changed in place. With a copy
// for each payment, a block of payments that skip nonces would outlast a block's time (P9).
const wideWindow = 32

// Table holds a balance and a nonce window for each account. Clones share pages
// until one of them writes, so cloning four million accounts takes microseconds
// and the copying is spread over the payments that follow.
//
// Any number of goroutines may read a Table that nobody is writing or cloning.
type Table struct {
	pages   []page
	owned   []bool   // whether no other table can see the page
	changed []uint64 // a bit for each account written since TakeChanged
	length  int
}

type page struct {
	rows []row
	gaps map[protocol.AccountIndex][]protocol.Gap // most accounts have none
	// private has the accounts whose gaps no other page shares. It is true only of a page that is owned.
	private map[protocol.AccountIndex]bool
}

type row struct {
	balance protocol.Amount
	next    protocol.Nonce
}

// NewTable opens an account for each balance. None counts as changed.
func NewTable(balances []protocol.Amount) Table {
	t := Table{length: len(balances), changed: make([]uint64, (len(balances)+63)/64)}
	for chunk := range slices.Chunk(balances, PageSize) {
		rows := make([]row, len(chunk))
		for i, balance := range chunk {
			rows[i].balance = balance
		}
		t.pages = append(t.pages, page{rows: rows})
		t.owned = append(t.owned, true)
	}
	return t
}

// Len returns the number of accounts.
func (t *Table) Len() int { return t.length }

// Has reports whether account i is open. Every other method requires that it is.
func (t *Table) Has(i protocol.AccountIndex) bool { return int(i) < t.length }

// Open adds an empty account.
func (t *Table) Open() protocol.AccountIndex {
	i := protocol.AccountIndex(t.length)
	if t.length%PageSize == 0 {
		t.pages = append(t.pages, page{rows: make([]row, 0, min(t.length, PageSize))})
		t.owned = append(t.owned, true)
	}
	if t.length%64 == 0 {
		t.changed = append(t.changed, 0)
	}
	t.length++
	p := t.writable(i)
	p.rows = append(p.rows, row{})
	return i
}

// Balance returns the money in account i.
func (t *Table) Balance(i protocol.AccountIndex) protocol.Amount {
	return t.pages[i/PageSize].rows[i%PageSize].balance
}

// SumOfPage adds up the balances of the accounts from n*PageSize to the next page.
func (t *Table) SumOfPage(n int) (sum protocol.Amount) {
	for _, r := range t.pages[n].rows {
		sum += r.balance
	}
	return sum
}

// SetBalance replaces the money in account i.
func (t *Table) SetBalance(i protocol.AccountIndex, balance protocol.Amount) {
	t.writable(i).rows[i%PageSize].balance = balance
}

// Credit adds money to account i. All money fits in one Amount, so an overflow
// means that some was created, and the node must not go on (P1).
func (t *Table) Credit(i protocol.AccountIndex, amount protocol.Amount) {
	balance, ok := t.Balance(i).Plus(amount)
	if !ok {
		panic("account: a balance exceeds all the money there is")
	}
	t.SetBalance(i, balance)
}

// Nonces returns a copy of the nonce window of account i.
func (t *Table) Nonces(i protocol.AccountIndex) protocol.Nonces {
	nonces := t.window(i)
	nonces.Gaps = slices.Clone(nonces.Gaps)
	return nonces
}

// Next returns the lowest nonce of account i above all used ones.
func (t *Table) Next(i protocol.AccountIndex) protocol.Nonce { return t.window(i).Next }

// Unused reports whether account i can still use nonce.
func (t *Table) Unused(i protocol.AccountIndex, nonce protocol.Nonce) bool {
	return t.window(i).Unused(nonce)
}

// window returns the nonce window of account i, whose gaps the next write may change.
func (t *Table) window(i protocol.AccountIndex) protocol.Nonces {
	p := &t.pages[i/PageSize]
	return protocol.Nonces{Next: p.rows[i%PageSize].next, Gaps: p.gaps[i]}
}

// Spend takes amount from account i and uses up nonce, or else changes nothing.
// The caller says whether the request has expired, which ranks between the
// other two failures: a resent request must hear that its nonce was used.
func (t *Table) Spend(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, expired bool, fees *protocol.Fees) protocol.Code {
	if fault := t.CheckSpend(i, nonce, amount, expired); fault != "" {
		return fault
	}
	balance := t.Balance(i) - amount
	nonces := t.window(i)
	if len(nonces.Gaps) < wideWindow {
		nonces, _ = nonces.Spend(nonce)
	} else {
		nonces.Gaps = t.privateGaps(i)
		nonces.SpendInPlace(nonce)
		nonces.Gaps = slices.Delete(nonces.Gaps, 0, max(0, len(nonces.Gaps)-fees.Window(balance)))
	}
	t.lower(i, balance, nonces, fees)
	return ""
}

// privateGaps returns the gaps of account i for changing in place, with room for one more.
func (t *Table) privateGaps(i protocol.AccountIndex) []protocol.Gap {
	p := t.writable(i)
	gaps := p.gaps[i]
	if p.private[i] && len(gaps) < cap(gaps) {
		return gaps
	}
	if p.private == nil {
		p.private = map[protocol.AccountIndex]bool{}
	}
	p.private[i] = true
	return append(make([]protocol.Gap, 0, len(gaps)+len(gaps)/16), gaps...)
}

// Empty takes all the money from account i, and uses no nonce.
func (t *Table) Empty(i protocol.AccountIndex, fees *protocol.Fees) {
	t.lower(i, 0, t.window(i), fees)
}

// lower is the only way in which a balance falls or a gap appears. So every window
// fits its balance at all times, and the money that there is bounds all gaps (P10).
func (t *Table) lower(i protocol.AccountIndex, balance protocol.Amount, nonces protocol.Nonces, fees *protocol.Fees) {
	if len(nonces.Gaps) > protocol.FreeGaps {
		nonces = nonces.Narrow(fees.Window(balance))
	}
	if cap(nonces.Gaps) > len(nonces.Gaps)+len(nonces.Gaps)/4 {
		nonces.Gaps = slices.Clone(nonces.Gaps) // so that the rest can be freed
	}
	t.set(i, balance, nonces)
}

// CheckSpend returns why Spend would fail, if it would.
func (t *Table) CheckSpend(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, expired bool) protocol.Code {
	switch {
	case !t.Unused(i, nonce):
		return protocol.NonceUsed
	case expired:
		return protocol.Expired
	case amount > t.Balance(i) || amount == 0: // only "everything" of nothing gets here as 0
		return protocol.InsufficientFunds
	}
	return ""
}

func (t *Table) set(i protocol.AccountIndex, balance protocol.Amount, nonces protocol.Nonces) {
	p := t.writable(i)
	p.rows[i%PageSize] = row{balance: balance, next: nonces.Next}
	switch {
	case len(nonces.Gaps) == 0:
		delete(p.gaps, i)
	case p.gaps == nil:
		p.gaps = map[protocol.AccountIndex][]protocol.Gap{i: nonces.Gaps}
	default:
		p.gaps[i] = nonces.Gaps
	}
}

func (t *Table) writable(i protocol.AccountIndex) *page {
	t.changed[i/64] |= 1 << (i % 64)
	return t.own(int(i / PageSize))
}

// Unshare copies now every page that a later write would have to.
func (t *Table) Unshare() {
	for n := range t.pages {
		t.own(n)
	}
}

func (t *Table) own(n int) *page {
	if !t.owned[n] {
		t.pages[n] = page{rows: slices.Clone(t.pages[n].rows), gaps: maps.Clone(t.pages[n].gaps)}
		t.owned[n] = true
	}
	return &t.pages[n]
}

// TakeChanged returns the accounts written since it was last called, ascending.
func (t *Table) TakeChanged() []int {
	count := 0
	for _, word := range t.changed {
		count += bits.OnesCount64(word)
	}
	changed := make([]int, 0, count)
	for n, word := range t.changed {
		for ; word != 0; word &= word - 1 {
			changed = append(changed, 64*n+bits.TrailingZeros64(word))
		}
	}
	clear(t.changed)
	return changed
}

// Clone returns a table that is independent of t from now on. It counts as a
// write to t.
func (t *Table) Clone() Table {
	clear(t.owned)
	return Table{
		pages:   slices.Clone(t.pages),
		owned:   slices.Clone(t.owned),
		changed: slices.Clone(t.changed),
		length:  t.length,
	}
}

// Write writes every account.
func (t *Table) Write(w *codec.Writer) {
	w.Len(t.length)
	for i := range protocol.AccountIndex(t.length) {
		nonces := t.window(i)
		w.Uint(uint64(t.Balance(i)))
		w.Uint(uint64(nonces.Next))
		w.Len(len(nonces.Gaps))
		for _, gap := range nonces.Gaps {
			w.Uint(uint64(gap.From))
			w.Uint(uint64(gap.To))
		}
	}
}

// ReadTable reads what Write wrote. No account counts as changed.
func ReadTable(r *codec.Reader) Table {
	var t Table
	var total protocol.Amount
	for range r.Each {
		balance := r.Amount()
		nonces := protocol.Nonces{Next: protocol.Nonce(r.Uint())}
		for n := r.Uint(); n > 0 && r.OK(); n-- {
			nonces.Gaps = append(nonces.Gaps, protocol.Gap{From: protocol.Nonce(r.Uint()), To: protocol.Nonce(r.Uint())})
		}
		sum, fits := total.Plus(balance)
		if !fits {
			r.Fail(errors.New("the balances overflow"))
		}
		total = sum
		t.set(t.Open(), balance, nonces)
	}
	clear(t.changed)
	return t
}
