package office

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// books keeps the fares, and all that follows from them: the totals, the debts, the list of what is
// due, and each account's exposure. Only update changes a fare, and it works the rest out from the difference.
type books struct {
	store  *store
	riders *riders

	mu         sync.Mutex
	totals     totals
	heard      map[protocol.Key]heard
	repayments map[protocol.Hash]bool
	dueFrom    []byte // nothing below this is due, and a scan need not step over what was
}

// heard says when the books last had a gate's whole journal: by the office's height, and the gate's own clock.
type heard struct {
	Height protocol.Height
	TimeMs int64
}

func (b *books) load() error {
	b.heard = map[protocol.Key]heard{}
	b.repayments = map[protocol.Hash]bool{}
	for t, visit := range map[table]func(key, value []byte){
		tableHeard: func(key, value []byte) {
			b.heard[protocol.Key(key)] = heard{protocol.Height(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:]))}
		},
		tableDebts:      func(key, _ []byte) { b.riders.addDebts(protocol.Key(key), 1) },
		tableRepayments: func(key, _ []byte) { b.repayments[protocol.Hash(key)] = true },
		tableDue: func(_, value []byte) {
			b.riders.expose(account(binary.BigEndian.Uint64(value)), int32(binary.BigEndian.Uint32(value[8:])))
		},
	} {
		err := b.store.scan(t, nil, func(key, value []byte) bool {
			visit(key, value)
			return true
		})
		if err != nil {
			return err
		}
	}
	return b.store.getState("totals", &b.totals)
}

func (b *books) summary() totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.totals
}

// read returns the fare of each ID, which is zero if the books have none.
func (b *books) read(ids []fareKey) ([]fare, error) {
	fares := make([]fare, len(ids))
	keyAt := func(i int) []byte { return tableFares.key(ids[i].encode()) }
	return fares, b.store.getEach(len(ids), keyAt, func(i int, encoded []byte) error { return fares[i].decode(encoded) })
}

// update lets edit change some fares, and stores them with whatever else it has changed. An ID that is given twice is one fare.
func (b *books) update(ids []fareKey, edit func(fares []*fare, totals *totals, c change)) error {
	distinct := slices.Clone(ids)
	slices.SortFunc(distinct, fareKey.compare)
	distinct = slices.Compact(distinct)
	after := make([]fare, len(distinct))
	byID := make(map[fareKey]*fare, len(distinct))
	for i, id := range distinct {
		byID[id] = &after[i]
	}
	fares := make([]*fare, len(ids))
	for i, id := range ids {
		fares[i] = byID[id]
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	before, err := b.read(distinct)
	if err != nil {
		return err
	}
	copy(after, before)
	c := b.store.begin()
	b.markRepayments(distinct, after)
	edit(fares, &b.totals, c)
	b.markRepayments(distinct, after) // those that are new
	// One table at a time, since keys that come in order are far cheaper to insert.
	for _, write := range []func(change, fareKey, *fare, *fare){b.writeFare, b.unschedule, b.schedule, b.account} {
		for i, id := range distinct {
			if before[i] != after[i] {
				write(c, id, &before[i], &after[i])
			}
		}
	}
	c.setState("totals", &b.totals)
	return c.commit()
}

func (b *books) markRepayments(ids []fareKey, fares []fare) {
	for i := range fares {
		if fares[i].payment.Kind != 0 && b.repayments[ids[i].id] {
			fares[i].paid = true
			fares[i].repays = true
		}
	}
}

// noteRepayment keeps a payment from paying for a ride too, or for another debt. It is called within update.
func (b *books) noteRepayment(c change, id protocol.Hash) {
	b.repayments[id] = true
	c.set(tableRepayments.key(id[:]), nil)
}

// isTaken reports whether a payment has repaid a debt, or is a fare that expires between two heights.
func (b *books) isTaken(id protocol.Hash, from, to protocol.Height) (bool, error) {
	var ids []fareKey
	for key := keyOf(id, from); key.period <= keyOf(id, to).period; key.period++ {
		ids = append(ids, key)
	}
	fares, err := b.read(ids)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.repayments[id] || slices.ContainsFunc(fares, func(f fare) bool { return f != fare{} }), err
}

func (b *books) writeFare(c change, id fareKey, _, after *fare) {
	if *after == (fare{}) {
		c.delete(tableFares.key(id.encode()))
	} else {
		c.set(tableFares.key(id.encode()), after.encode())
	}
}

func (b *books) unschedule(c change, id fareKey, before, after *fare) {
	if before.due != 0 && before.due != after.due {
		c.delete(tableDue.key(number(before.due), id.encode()))
	}
}

func (b *books) schedule(c change, id fareKey, _, after *fare) {
	if after.due == 0 {
		return
	}
	key := tableDue.key(number(after.due), id.encode())
	c.set(key, binary.BigEndian.AppendUint32(number(after.account), uint32(after.exposure())))
	if bytes.Compare(key[1:], b.dueFrom) < 0 {
		b.dueFrom = key[1:]
	}
}

func (b *books) account(c change, id fareKey, before, after *fare) {
	b.totals.add(before, -1)
	b.totals.add(after, 1)
	switch payer := after.payment.From; {
	case after.isDebt() && !before.isDebt():
		c.set(tableDebts.key(payer[:], id.encode()), nil)
		b.riders.addDebts(payer, 1)
	case before.isDebt() && !after.isDebt():
		c.delete(tableDebts.key(payer[:], id.encode()))
		b.riders.addDebts(payer, -1)
	}
	b.riders.expose(after.account, after.exposure())
	b.riders.expose(before.account, -before.exposure())
}

// due returns at most so many of the fares that should be looked up by a height.
func (b *books) due(height protocol.Height, most int) (ids []fareKey, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	from := b.dueFrom
	b.dueFrom = number(protocol.Never)
	err = b.store.scan(tableDue, from, func(key, _ []byte) bool {
		if len(ids) == 0 {
			b.dueFrom = slices.Clone(key)
		}
		if protocol.Height(binary.BigEndian.Uint64(key)) > height {
			return false
		}
		ids = append(ids, decodeKey(key[8:]))
		return len(ids) < most
	})
	return ids, err
}

// debts returns at most so many of the fares that a key owes.
func (b *books) debts(payer protocol.Key, most int) (ids []fareKey, err error) {
	err = b.store.scan(tableDebts, payer[:], func(key, _ []byte) bool {
		id, isHers := bytes.CutPrefix(key, payer[:])
		if isHers {
			ids = append(ids, decodeKey(id))
		}
		return isHers && len(ids) < most
	})
	return ids, err
}

// noteHeard passes over a copy of an older upload. It is called within update.
func (b *books) noteHeard(c change, from protocol.Key, latest heard, now time.Time) {
	if last := b.heard[from].TimeMs; latest.TimeMs > last || last > now.Add(gate.MaxCodeAge).UnixMilli() {
		b.heard[from] = latest
		c.set(tableHeard.key(from[:]), append(number(latest.Height), number(uint64(latest.TimeMs))...))
	}
}

// heardFrom returns the height up to which the books have the whole journal of each gate.
func (b *books) heardFrom(gates map[protocol.Key]string) map[string]protocol.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	heights := make(map[string]protocol.Height, len(gates))
	for key, name := range gates {
		if other, twin := heights[name]; !twin || b.heard[key].Height < other {
			heights[name] = b.heard[key].Height
		}
	}
	return heights
}

// maxWorkers is enough for the peak, and leaves a large machine's other cores free to answer gates.
const maxWorkers = 6

// inParallel shares n jobs among the cores.
func inParallel(n int, job func(i int) error) error {
	return inRuns(n, func(from, to int) error {
		for i := from; i < to; i++ {
			if err := job(i); err != nil {
				return err
			}
		}
		return nil
	})
}

// inRuns gives each core a run of n jobs.
func inRuns(n int, jobs func(from, to int) error) error {
	var workers errgroup.Group
	run := 1 + n/min(maxWorkers, runtime.GOMAXPROCS(0))
	for first := 0; first < n; first += run {
		workers.Go(func() error { return jobs(first, min(n, first+run)) })
	}
	return workers.Wait()
}
