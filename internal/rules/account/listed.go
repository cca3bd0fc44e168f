package account

import (
	"errors"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// listedPage is a page as Write lists it, which any core can check and take in. It may be filled again and again.
type listedPage struct {
	accounts []listedAccount
	gaps     []protocol.Gap
	err      error
}

type listedAccount struct {
	balance protocol.Amount
	next    protocol.Nonce
	gapsEnd int
}

// ReadTable reads what Write wrote, which may be a stranger's. No account counts as changed.
func ReadTable(r *codec.Reader) Table { return ReadTableOn(r, inTurn) }

// ReadTableOn is ReadTable on many cores. One reads some pages, while the others take in as many before them.
func ReadTableOn(r *codec.Reader, run parallel.Runner) Table {
	var t Table
	var total protocol.Amount
	var due, next []listedPage
	for left := r.Uint(); (left > 0 || len(due) > 0) && r.OK(); due, next = next, due {
		first := len(t.pages)
		for _, p := range due {
			t.Extend(t.length + len(p.accounts))
		}
		count := int(min(left/PageSize+min(left%PageSize, 1), pagesPerRound))
		next = slices.Grow(next[:0], count)[:count]
		run(1+len(due), func(job int) {
			if job > 0 {
				due[job-1].err = t.restorePage(first+job-1, &due[job-1])
				return
			}
			for n := range next {
				next[n].read(r, min(left, PageSize), &total)
				left -= min(left, PageSize)
			}
		})
		for _, p := range due {
			r.Fail(p.err)
		}
	}
	if !r.OK() {
		return Table{}
	}
	return t
}

func (p *listedPage) read(r *codec.Reader, count uint64, total *protocol.Amount) {
	p.accounts = p.accounts[:0]
	p.gaps = p.gaps[:0]
	for ; count > 0 && r.OK(); count-- {
		a := listedAccount{balance: r.Amount(), next: protocol.Nonce(r.Uint())}
		p.gaps = readGaps(r, p.gaps)
		a.gapsEnd = len(p.gaps)
		p.accounts = append(p.accounts, a)
		sum, fits := total.Plus(a.balance)
		if !fits {
			r.Fail(errors.New("the balances overflow"))
		}
		*total = sum
	}
}

// restorePage touches no other page.
func (t *Table) restorePage(n int, listed *listedPage) error {
	p := t.pages[n]
	p.columns = newColumns(len(listed.accounts))
	packs := isPackable(n, len(listed.accounts))
	if packs {
		p.shelf.records = make([]byte, 0, PageSize*usualRow)
	}
	from := 0
	for _, a := range listed.accounts {
		slot := p.add(&row{balance: a.balance, next: a.next})
		if err := t.restoreGaps(protocol.AccountIndex(n*PageSize+int(slot)), protocol.Nonces{Next: a.next, Gaps: listed.gaps[from:a.gapsEnd:a.gapsEnd]}); err != nil {
			return err
		}
		from = a.gapsEnd
	}
	if packs {
		room := make([]byte, 0, len(p.shelf.records)+PageSize*usualRow)
		p.pack(&room)
	}
	clear(p.changed[:])
	t.flags[n] = owned
	return nil
}

// restoreGaps keeps none of its arguments. It refuses a window of orders that would be
// listed differently afterwards, since a state root would then not vouch for what was read.
func (t *Table) restoreGaps(i protocol.AccountIndex, listed protocol.Nonces) error {
	p := t.pages[i/PageSize]
	first := slices.IndexFunc(listed.Gaps, func(gap protocol.Gap) bool { return gap.To > protocol.FirstTry })
	if first < 0 {
		p.plain.set(i, listed.Gaps)
		return nil
	}
	p.plain.set(i, listed.Gaps[:first])
	below := protocol.MaxNonce
	for _, gap := range listed.Gaps[first:] {
		if gap.From <= below || gap.To <= gap.From {
			return errBadOrders
		}
		below = gap.To
	}
	orders := listed.Orders()
	if below != math.MaxUint64 || orders.Next == protocol.FirstTry {
		return errBadOrders
	}
	t.setOrders(i, orders)
	return nil
}

var errBadOrders = errors.New("the gaps among an account's orders are out of order")
