package legacy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// traceBits of a trace's 64 stand for each attempt.
	traceBits = 4
	// tracePageSize keeps it cheap both to copy a page, and to copy the list of them.
	tracePageSize = 64
)

// A refusal costs nothing, so no memory can hold them all. Each that declines lets go of leaves a trace,
// and a tap that matches a trace is not executed. So a flood can get a new tap refused, but no
// refused one charged. The argument is in journal/bugs/B11.
//
// A trace blocks nothing that expires later than all of its refusals. None of those had more than
// protocol.MaxTapLifetime to live, so no flood shuts out what a wallet signs a little later.
type traces struct {
	own       traceTable // by account
	unopened  traceTable // of senders that have no account, by two bytes of their keys
	inherited traceTable // by account: what unopened had for its key when it was opened
	// undone has, by account, what rebases have dropped or withheld and no batch records. The books of those are bounded too.
	undone traceTable
}

// trace stands for any number of refused attempts, and the zero value for none.
type trace struct {
	bits   uint64          // a Bloom filter
	nonce  protocol.Nonce  // the highest of theirs,
	expiry protocol.Height // and the latest
}

func traceOf(of attempt, nonce protocol.Nonce, expiry protocol.Height) trace {
	t := trace{nonce: nonce, expiry: expiry}
	hash := fingerprintOf(of.request, of.number)
	for _, each := range hash[:traceBits] {
		t.bits |= 1 << (each % 64)
	}
	return t
}

func (t trace) covers(other trace) bool {
	return other.bits&^t.bits == 0 && other.nonce <= t.nonce && other.expiry <= t.expiry
}

// bucketOf leaves out a key's first byte, which is its scheme, and so the same for everybody.
func bucketOf(key *protocol.Key) int { return int(binary.BigEndian.Uint16(key[1:])) }

// leaveTrace takes a refusal that is no longer remembered.
func (m *Machine) leaveTrace(forgotten decline) {
	refused := &forgotten.Value
	t := traceOf(forgotten.Key, refused.nonce, refused.expiry)
	clock := m.unsafeState.Clock()
	account, open := m.unsafeState.Find(&refused.sender)
	if open {
		m.traces.own.add(int(account), t, clock)
	} else {
		m.traces.unopened.add(bucketOf(&refused.sender), t, clock)
	}
}

// inheritTraces follows a command that may have opened accounts, from some index on.
func (m *Machine) inheritTraces(from int) {
	if len(m.traces.unopened) == 0 {
		return
	}
	for account := from; account < m.unsafeState.Accounts(); account++ {
		key := m.unsafeState.Leaf(protocol.AccountIndex(account)).Key
		m.traces.inherited.add(account, m.traces.unopened.get(bucketOf(&key)), m.unsafeState.Clock())
	}
}

// matchesTrace reports whether a tap that could take effect may be the copy of one that was refused and forgotten.
func (m *Machine) matchesTrace(request *protocol.Request, of attempt) bool {
	if len(m.traces.own) == 0 && len(m.traces.inherited) == 0 {
		return false
	}
	account, open := m.unsafeState.Find(&request.From)
	if !open {
		return false
	}
	own := m.traces.own.get(int(account))
	inherited := m.traces.inherited.get(int(account))
	if request.Expiry > max(own.expiry, inherited.expiry) {
		return false // as nearly always, and with no hashing
	}
	this := traceOf(of, request.Nonce, request.Expiry)
	if !own.covers(this) && !inherited.covers(this) {
		return false
	}
	return m.hasFreshNonce(account, request)
}

// undoneTrace is the same for all the tries of an order, but for how high it goes.
func undoneTrace(nonce protocol.Nonce, expiry protocol.Height) trace {
	return traceOf(attempt{number: uint64(nonce.Order())}, nonce, expiry)
}

// traceUndone takes a request as it goes in Machine.dropped or Machine.withheld, and the last expiry that this covers.
func (m *Machine) traceUndone(request *protocol.Request, expiry protocol.Height) {
	if account, open := m.unsafeState.Find(&request.From); open && m.level > level2 {
		m.traces.undone.add(int(account), undoneTrace(request.Nonce, expiry), m.unsafeState.Clock())
	}
}

// mayRepeatUndone reports whether one of those books may have let go of what keeps a tap from being
// executed: that its payment has opened a gate, or that its try was declined (journal/bugs/J13).
func (m *Machine) mayRepeatUndone(tap *Tap, id protocol.Hash) bool {
	request := &tap.Request
	if m.isTry(request) {
		if m.withheld.Len() < maxWithheld || m.withheld.Get(sendersOrder{request.From, request.Nonce.Order()}) > 0 {
			return false
		}
	} else if m.dropped.Len() < maxDropped || tap.Purpose != Admit || m.dropped.Get(id) != (drop{}) {
		return false
	}
	account, open := m.unsafeState.Find(&request.From)
	if !open {
		return false
	}
	undone := m.traces.undone.get(int(account))
	return request.Expiry <= undone.expiry && undone.covers(undoneTrace(request.Nonce, request.Expiry)) && m.hasFreshNonce(account, request)
}

func (m *Machine) hasFreshNonce(account protocol.AccountIndex, request *protocol.Request) bool {
	return m.unsafeState.Unused(account, m.nonceToCheck(request.Nonce))
}

// traceTable has nil for a page with no trace. A page never changes, so a snapshot may share it.
type traceTable []*[tracePageSize]trace

func (table traceTable) get(i int) trace {
	if i/tracePageSize >= len(table) || table[i/tracePageSize] == nil {
		return trace{}
	}
	return table[i/tracePageSize][i%tracePageSize]
}

// add merges a trace into one of the table's, leaving out whichever has expired by the rollup's clock.
func (table *traceTable) add(i int, t trace, clock protocol.Height) {
	old := table.get(i)
	if t.expiry < clock || old.covers(t) {
		return
	}
	if old.expiry >= clock {
		t = trace{bits: t.bits | old.bits, nonce: max(t.nonce, old.nonce), expiry: max(t.expiry, old.expiry)}
	}
	number := i / tracePageSize
	for len(*table) <= number {
		*table = append(*table, nil)
	}
	page := new([tracePageSize]trace)
	if shared := (*table)[number]; shared != nil {
		*page = *shared
	}
	page[i%tracePageSize] = t
	(*table)[number] = page
}

// capture returns a function that writes the traces as they are now, from any goroutine.
func (t *traces) capture() func(*codec.Writer) {
	tables := []traceTable{slices.Clone(t.own), slices.Clone(t.unopened), slices.Clone(t.inherited)}
	return func(w *codec.Writer) {
		for _, table := range tables {
			table.write(w)
		}
	}
}

func (t *traces) read(r *codec.Reader) {
	*t = traces{}
	t.own = readTraceTable(r)
	t.unopened = readTraceTable(r)
	t.inherited = readTraceTable(r)
}

func (table traceTable) write(w *codec.Writer) {
	w.Len(len(table))
	for _, page := range table {
		if page == nil {
			w.Len(0)
			continue
		}
		w.Len(len(page))
		for _, t := range page {
			w.Uint(t.bits)
			w.Uint(uint64(t.nonce))
			w.Uint(uint64(t.expiry))
		}
	}
}

func readTraceTable(r *codec.Reader) (table traceTable) {
	for range r.Each {
		var page *[tracePageSize]trace
		switch size := r.Uint(); size {
		case 0:
		case tracePageSize:
			page = new([tracePageSize]trace)
			for i := range page {
				page[i] = trace{bits: r.Uint(), nonce: protocol.Nonce(r.Uint()), expiry: protocol.Height(r.Uint())}
			}
		default:
			r.Fail(fmt.Errorf("a page has %d traces", size))
		}
		table = append(table, page)
	}
	return table
}
