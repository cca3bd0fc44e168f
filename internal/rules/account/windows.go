package account

import (
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

// wideWindow is the number of gaps from which a window is changed in place. With a copy
// for each payment, a block of payments that skip nonces would outlast a block's time (P9).
const wideWindow = 16

// gapScratch has room to unpack a window that is not wide, and to add a gap to it.
type gapScratch [wideWindow + 1]protocol.Gap

// orderMark is what a column holds of the window of orders: its Next, whose top bit is always set.
// So here that bit says instead whether the window has more than protocol.FreeGaps.
type orderMark uint64

const crowded = orderMark(protocol.FirstTry)

func (m orderMark) next() protocol.Nonce { return protocol.Nonce(m) | protocol.FirstTry }

func (t *Table) mark(i protocol.AccountIndex) orderMark {
	return t.pages[i/PageSize].mark(inPage(i))
}

func markOf(window protocol.Orders) orderMark {
	if len(window.Gaps) > protocol.FreeGaps {
		return orderMark(window.Next) | crowded
	}
	return orderMark(window.Next) &^ crowded
}

// Nonces returns a copy of both windows of account i.
func (t *Table) Nonces(i protocol.AccountIndex) protocol.Nonces { return t.listed(i, nil) }

// GapsHash is that of Nonces, and allocates nothing for an ordinary account.
func (t *Table) GapsHash(i protocol.AccountIndex) protocol.Hash {
	var scratch gapScratch
	return t.listed(i, scratch[:0]).GapsHash()
}

// Leaves sets a leaf for each of some accounts, whose keys are in d.
func (t *Table) Leaves(leaves []protocol.AccountLeaf, accounts []int, d *Directory) {
	var scratch gapScratch
	protocol.HashGaps(leaves[:len(accounts)], func(n int) []protocol.Gap {
		t.prefetchLeaves(accounts, n, d)
		i := protocol.AccountIndex(accounts[n])
		key := *d.Key(i) // so that the compiler sees no overlap, and makes no call to copy it
		leaves[n].Key = key
		p := t.pages[i/PageSize]
		var r row
		p.load(&r, inPage(i))
		leaves[n].Balance = r.balance
		leaves[n].NextNonce = r.next
		return p.listedGaps(i, &r, scratch[:0])
	})
}

// listed returns both windows of account i, with their gaps appended to an empty slice.
func (t *Table) listed(i protocol.AccountIndex, gaps []protocol.Gap) protocol.Nonces {
	p := t.pages[i/PageSize]
	var r row
	p.load(&r, inPage(i))
	return protocol.Nonces{Next: r.next, Gaps: p.listedGaps(i, &r, gaps)}
}

func (p *page) listedGaps(i protocol.AccountIndex, r *row, gaps []protocol.Gap) []protocol.Gap {
	var scratch gapScratch
	return p.ordersOf(i, r, &scratch).AppendListed(append(gaps, p.plain.get(i, gaps)...))
}

// Next returns the lowest plain nonce of account i above all used ones.
func (t *Table) Next(i protocol.AccountIndex) protocol.Nonce {
	return t.pages[i/PageSize].next(inPage(i))
}

// Unused reports whether account i can still use nonce.
func (t *Table) Unused(i protocol.AccountIndex, nonce protocol.Nonce) bool {
	return t.CheckNonce(i, nonce) == ""
}

// CheckNonce returns protocol.NonceUsed or protocol.Declined unless account i can still use nonce.
func (t *Table) CheckNonce(i protocol.AccountIndex, nonce protocol.Nonce) protocol.Code {
	switch {
	case !nonce.IsTry():
		if nonce < t.Next(i) && !t.plain(i, new(gapScratch)[:]).Unused(nonce) {
			return protocol.NonceUsed
		}
	case nonce < t.mark(i).next():
		var scratch gapScratch
		return t.orders(i, &scratch).Check(nonce)
	}
	return ""
}

// GapsAround says what a payment would do to its window. beside are the gaps that it would leave on each side of its nonce, which
// may be empty. If it would have gaps forgotten, atRisk has those, and the next: a payment may lie at the top of the wide
// gap that a wallet's draw left, and only the gap above that shows that the wallet's payments are being overtaken.
func (t *Table) GapsAround(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, widths protocol.Widths) (beside [2]protocol.Gap, atRisk []protocol.Gap) {
	var scratch gapScratch
	var window protocol.Nonces
	switch mark := t.mark(i); {
	case !nonce.IsTry():
		window = t.plain(i, scratch[:])
	case mark&crowded != 0 || nonce.Order() != mark.next().Order():
		window = protocol.Nonces(t.orders(i, &scratch))
	default: // a wallet that counts
		return beside, nil
	}
	used := protocol.Gap{From: protocol.Nonce(nonce.Order()), To: nonce + 1}
	balance := t.Balance(i)
	if amount == protocol.Everything {
		amount = balance
	}
	if amount <= balance {
		used.To = protocol.Nonce(nonce.Order().Next())
		balance -= amount
	}
	beside, gaps := gapsWithout(window, used)
	width := widths.Plain(balance)
	if nonce.IsTry() {
		width = widths.Orders(balance)
	}
	if excess := gaps - width; excess > 0 {
		atRisk = append(atRisk, window.Gaps[:min(excess+1, len(window.Gaps))]...)
	}
	return beside, atRisk
}

// HasFewOrderGaps reports whether account i has at most protocol.FreeGaps among its orders. It reads none of them.
func (t *Table) HasFewOrderGaps(i protocol.AccountIndex) bool { return t.mark(i)&crowded == 0 }

// LiveGapsAfter returns how many gaps that are younger than protocol.OrderLife the window of orders
// would have after a run of an unused try, before it is narrowed.
func (t *Table) LiveGapsAfter(i protocol.AccountIndex, try protocol.Nonce, paid bool, now protocol.Height) int {
	var scratch gapScratch
	window := protocol.Nonces(t.orders(i, &scratch))
	used := protocol.Gap{From: protocol.Nonce(try.Order()), To: try + 1}
	if paid {
		used.To = protocol.Nonce(try.Order().Next())
	}
	young := protocol.OrdersClosedBelow(now.Minus(protocol.OrderLife)).Next
	window.Gaps = window.Gaps[sort.Search(len(window.Gaps), func(n int) bool { return window.Gaps[n].To > young }):]
	beside, count := gapsWithout(window, used)
	for _, gap := range beside {
		if gap.From < gap.To && gap.To <= young {
			count--
		}
	}
	return count
}

// gapsWithout returns how many gaps a window would have once a run of nonces is used, and those on each side of the run.
func gapsWithout(window protocol.Nonces, used protocol.Gap) (beside [2]protocol.Gap, count int) {
	count = len(window.Gaps)
	split := protocol.Gap{From: window.Next, To: used.To}
	if used.To <= window.Next {
		i := sort.Search(count, func(i int) bool { return used.To <= window.Gaps[i].To })
		if i == count || used.To <= window.Gaps[i].From { // they are used already
			return beside, count
		}
		split = window.Gaps[i]
		count--
	}
	for side, gap := range [2]protocol.Gap{{From: split.From, To: used.From}, {From: used.To, To: split.To}} {
		if gap.From < gap.To {
			beside[side] = gap
			count++
		}
	}
	return beside, count
}

// CheckSpend returns why account i cannot spend amount with nonce, if it cannot. The caller
// says whether the request has expired, which ranks between the other failures: a
// resent request must hear that its nonce was used.
func (t *Table) CheckSpend(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, expired bool) protocol.Code {
	switch used := t.CheckNonce(i, nonce); {
	case used != "":
		return used
	case expired:
		return protocol.Expired
	case amount > t.Balance(i) || amount == 0: // only "everything" of nothing gets here as 0
		return protocol.InsufficientFunds
	}
	return ""
}

// Spend takes amount from account i at a time, and uses up nonce, or the whole order that it is a
// try of. The nonce must be in force, and CheckSpend must have found no fault.
func (t *Table) Spend(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, time protocol.Height, widths protocol.Widths) {
	balance := t.Balance(i) - amount
	if nonce.IsTry() {
		t.useTry(i, nonce, true, time, widths, balance)
	} else {
		t.usePlain(i, nonce, widths.Plain(balance))
	}
	t.lower(i, balance, widths)
}

// Decline uses a try that is unused and in force, and the earlier ones of its order.
func (t *Table) Decline(i protocol.AccountIndex, try protocol.Nonce, time protocol.Height, widths protocol.Widths) {
	t.useTry(i, try, false, time, widths, t.Balance(i))
}

// CloseOrdersBelow starts the window of orders of a new account.
func (t *Table) CloseOrdersBelow(i protocol.AccountIndex, height protocol.Height) {
	t.setOrders(i, protocol.OrdersClosedBelow(height))
}

// Take takes money that account i has, and uses no nonce.
func (t *Table) Take(i protocol.AccountIndex, amount protocol.Amount, widths protocol.Widths) {
	t.lower(i, t.Balance(i)-amount, widths)
}

// lower is the only way in which a balance falls. So both windows fit their balance
// at all times, and the money that there is bounds all gaps (P10).
func (t *Table) lower(i protocol.AccountIndex, balance protocol.Amount, widths protocol.Widths) {
	p, slot := t.writable(i)
	p.balances[slot] = balance
	if count := p.plain.count(i); count > protocol.FreeGaps && count > widths.Plain(balance) {
		p.plain.set(i, t.plain(i, nil).Narrow(widths.Plain(balance)).Gaps)
	}
	if p.orders[slot]&crowded != 0 {
		var scratch gapScratch
		if window := t.orders(i, &scratch); len(window.Gaps) > widths.Orders(balance) {
			window.Gaps = slices.Clone(window.Gaps)
			t.setOrders(i, window.Narrow(widths, balance))
		}
	}
}

// plain returns the window of plain nonces of account i, with its gaps as plainGaps.get gives them.
func (t *Table) plain(i protocol.AccountIndex, scratch []protocol.Gap) protocol.Nonces {
	p := t.pages[i/PageSize]
	return protocol.Nonces{Next: p.next(inPage(i)), Gaps: p.plain.get(i, scratch)}
}

func (t *Table) usePlain(i protocol.AccountIndex, nonce protocol.Nonce, width int) {
	p, slot := t.writable(i)
	p.setNext(slot, p.plain.use(i, p.nextIn(slot), nonce, width))
}

func narrowInPlace(gaps []protocol.Gap, width int) []protocol.Gap {
	return slices.Delete(gaps, 0, max(0, len(gaps)-width))
}

// orders returns the window of orders of account i. Its gaps are in scratch, unless it is wide:
// then the caller must not change them, and the next write may.
func (t *Table) orders(i protocol.AccountIndex, scratch *gapScratch) protocol.Orders {
	p := t.pages[i/PageSize]
	var r row
	p.load(&r, inPage(i))
	return p.ordersOf(i, &r, scratch)
}

func (p *page) ordersOf(i protocol.AccountIndex, r *row, scratch *gapScratch) protocol.Orders {
	window := protocol.Orders{Next: r.orders.next()}
	if r.orders&crowded != 0 {
		window.Gaps = p.wideOrders.gaps[i]
	}
	if window.Gaps == nil {
		window.Gaps = unpack(scratch[:], r.record, window.Next)
	}
	return window
}

func (t *Table) useTry(i protocol.AccountIndex, try protocol.Nonce, paid bool, time protocol.Height, widths protocol.Widths, balance protocol.Amount) {
	p, slot := t.writable(i)
	mark := &p.orders[slot]
	if next := mark.next(); try.Order() == next.Order() { // a wallet that counts changes no gap, so none is read
		if after := (protocol.Orders{Next: next}).Use(try, paid, time); anchor(after.Next) == anchor(next) {
			*mark = markOf(after) | *mark&crowded
			return
		}
	}
	if p.wideOrders.gaps[i] == nil {
		var scratch gapScratch
		t.setOrders(i, t.orders(i, &scratch).Use(try, paid, time).Narrow(widths, balance))
		return
	}
	window := protocol.Orders{Next: mark.next(), Gaps: p.wideOrders.edit(i)}.Use(try, paid, time).Narrow(widths, balance)
	if len(window.Gaps) < wideWindow {
		t.setOrders(i, window)
		return
	}
	*mark = markOf(window)
	p.wideOrders.set(i, window.Gaps)
}

// setOrders stores a copy of a window: on its shelf, unless it is wide.
func (t *Table) setOrders(i protocol.AccountIndex, window protocol.Orders) {
	p, slot := t.writable(i)
	p.orders[slot] = markOf(window)
	record := make([]byte, 0, maxRecord)
	var wide []protocol.Gap
	if len(window.Gaps) < wideWindow {
		record = pack(record, window)
	} else {
		wide = append(wide, window.Gaps...)
	}
	p.wideOrders.set(i, wide)
	if !slices.Equal(record, p.shelf.record(slot)) {
		p.shelf.put(slot, record)
	}
}

// gapLists holds a list of gaps for the few accounts of a page that have one.
type gapLists struct {
	gaps map[protocol.AccountIndex][]protocol.Gap
	// private has the accounts whose gaps no other page shares. It is true only of a page that is owned.
	private map[protocol.AccountIndex]bool
}

// edit returns the gaps of account i for changing in place, with room for one more. The caller then sets them.
func (l *gapLists) edit(i protocol.AccountIndex) []protocol.Gap {
	gaps := l.gaps[i]
	if l.private[i] && len(gaps) < cap(gaps) {
		return gaps
	}
	if l.private == nil {
		l.private = map[protocol.AccountIndex]bool{}
	}
	l.private[i] = true
	return append(make([]protocol.Gap, 0, len(gaps)+len(gaps)/16), gaps...)
}

func (l *gapLists) set(i protocol.AccountIndex, gaps []protocol.Gap) {
	if cap(gaps) > len(gaps)+len(gaps)/4 {
		gaps = slices.Clone(gaps) // so that the rest can be freed
	}
	switch {
	case len(gaps) == 0:
		delete(l.gaps, i)
	case l.gaps == nil:
		l.gaps = map[protocol.AccountIndex][]protocol.Gap{i: gaps}
	default:
		l.gaps[i] = gaps
	}
}
