package office

import (
	"bytes"
	"encoding/binary"
	"errors"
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
	chain  protocol.Hash
	store  *store
	riders *riders

	mu         sync.Mutex
	totals     totals
	heard      map[protocol.Key]heard
	gaps       []gap // which do not overlap
	absences   []absence
	repayments map[protocol.Hash]bool
	dueFrom    []byte // nothing below this is due, and a scan need not step over what was
}

// heard says when the books last had a gate's whole journal: by the office's height, and the gate's own clock.
type heard struct {
	Height protocol.Height
	TimeMs int64
	Sealed protocol.Height // the expiry up to which they have every passage that it will ever give
}

// decodeHeard also reads the rows of format 2, whose height stood for the seal.
func decodeHeard(row []byte) heard {
	h := heard{Height: protocol.Height(binary.BigEndian.Uint64(row)), TimeMs: int64(binary.BigEndian.Uint64(row[8:]))}
	h.Sealed = h.Height
	if len(row) > 16 {
		h.Sealed = protocol.Height(binary.BigEndian.Uint64(row[16:]))
	}
	return h
}

func (b *books) load() error {
	b.heard = map[protocol.Key]heard{}
	b.repayments = map[protocol.Hash]bool{}
	for t, visit := range map[table]func(key, value []byte){
		tableHeard:      func(key, value []byte) { b.heard[protocol.Key(key)] = decodeHeard(value) },
		tableDebts:      func(key, _ []byte) { b.riders.addDebts(protocol.Key(key), 1) },
		tableRepayments: func(key, _ []byte) { b.repayments[protocol.Hash(key)] = true },
	} {
		err := b.store.scan(t, nil, func(key, value []byte) bool {
			visit(key, value)
			return true
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(b.loadExposure(), b.store.getState("totals", &b.totals), b.store.getState("gaps", &b.gaps))
}

func (b *books) summary() totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.totals
}

// read returns the fare of each ID, which is zero if the books have none.
func (b *books) read(ids []fareKey) ([]fare, error) {
	fares := make([]fare, len(ids))
	keyAt := func(i int) []byte { return ids[i].row() }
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
	if err := errors.Join(b.writeDebts(c, before, after), b.countDoubts(before, after)); err != nil {
		return err
	}
	for i, id := range distinct { // in order, since such keys are far cheaper to insert
		if before[i] != after[i] {
			b.write(c, id, &before[i], &after[i])
		}
	}
	b.schedule(c, distinct, before, after)
	c.setState("totals", &b.totals)
	return c.commit()
}

func (b *books) markRepayments(ids []fareKey, fares []fare) {
	for i := range fares {
		if fares[i].isKnown() && b.repayments[ids[i].id] {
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

func (b *books) write(c change, id fareKey, before, after *fare) {
	if *after == (fare{}) {
		c.delete(id.row())
	} else {
		c.set(id.row(), after.encode())
	}
	b.totals.add(before, -1)
	b.totals.add(after, 1)
	b.riders.expose(after.account, after.exposure())
	b.riders.expose(before.account, -before.exposure())
}

// writeDebts notes, by payer, the fares that have become debts or have ceased to be.
func (b *books) writeDebts(c change, before, after []fare) error {
	var places []tapRef
	var owed []bool
	for i := range after {
		if before[i].isDebt() != after[i].isDebt() { // so it has opened a gate, and is never struck out
			places = append(places, after[i].shown)
			owed = append(owed, after[i].isDebt())
		}
	}
	records, err := b.store.readRecords(b.chain, places)
	if err != nil {
		return err
	}
	for i, record := range records {
		payer := record.Payment.From
		row := keyOf(record.ID, record.Payment.Expiry).append(tableDebts.key(payer[:]))
		if owed[i] {
			c.set(row, nil)
			b.riders.addDebts(payer, 1)
		} else {
			c.delete(row)
			b.riders.addDebts(payer, -1)
		}
	}
	return nil
}

// countDoubts comes after writeDebts, so that she has no standing between the doubt and the debt.
func (b *books) countDoubts(before, after []fare) error {
	var begun, ended []tapRef
	for i := range after {
		switch was, is := before[i].isInDoubt(), after[i].isInDoubt(); {
		case is && !was:
			begun = append(begun, after[i].shown)
		case was && !is:
			ended = append(ended, before[i].shown)
		}
	}
	return errors.Join(b.addDoubts(begun, 1), b.addDoubts(ended, -1))
}

func (b *books) addDoubts(shown []tapRef, doubts int) error {
	records, err := b.store.readRecords(b.chain, shown)
	if err != nil {
		return err
	}
	for _, record := range records {
		b.riders.changeBar(record.Payment.From, func(b *bar) { b.doubts += doubts })
	}
	return nil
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
		latest.Sealed = max(latest.Sealed, b.heard[from].Sealed)
		b.heard[from] = latest
		c.set(tableHeard.key(from[:]), slices.Concat(number(latest.Height), number(uint64(latest.TimeMs)), number(latest.Sealed)))
	}
}

func (b *books) lastHeard(from protocol.Key) protocol.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heard[from].Height
}

// sealedBy returns the expiry up to which the books have every passage of some gates.
func (b *books) sealedBy(gates map[protocol.Key]string) protocol.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	sealed := protocol.Never
	for key := range gates {
		sealed = min(sealed, b.heard[key].Sealed)
	}
	return sealed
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
