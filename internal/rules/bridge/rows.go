package bridge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// rows is what the bridge knows of every account, packed. It holds only what differs from the genesis, or
// from an account that has just been opened, and no key that a rollup account has (journal/decisions/660).
//
// Every rollup account has a base account, so both go by the rollup's index. A base account is in byKey if and only if
// it has changed since the genesis, and either has no rollup account below riders, or has the record wideFunds.
type rows struct {
	genesis *account.Genesis
	listed  account.Directory // every key in the genesis; never changes

	riders     int     // the rollup accounts that it covers
	origins    records // for each bucket of activities, the height at which its first account was opened
	activities records
	funds      records
	byKey      *btreemap.BTreeMap[protocol.Key, funds] // nobody changes the windows that it holds
}

// wideFunds is the record of a rollup account's funds that are too wide for one. No packed funds are like it.
const wideFunds = "\x80"

// keysPerNode makes a node of byKey about 3 KB, which is what a write copies of each level after a clone.
const keysPerNode = 64

func newRows(genesis *account.Genesis) *rows {
	compare := func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) }
	return &rows{
		genesis: genesis,
		listed:  genesis.BaseDirectory(),
		riders:  len(genesis.Balances),
		byKey:   btreemap.New[protocol.Key, funds](keysPerNode/2, compare),
	}
}

// clone counts as a change to t.
func (t *rows) clone() *rows {
	clone := *t
	clone.origins = t.origins.clone()
	clone.activities = t.activities.clone()
	clone.funds = t.funds.clone()
	clone.byKey = t.byKey.Clone()
	return &clone
}

func (t *rows) origin(i protocol.AccountIndex) protocol.Height {
	origin, _ := binary.Uvarint(t.origins.get(i / recordsPerBucket))
	return protocol.Height(origin)
}

// activity is zero for an index that the rows do not cover.
func (t *rows) activity(i protocol.AccountIndex) Activity {
	if uint64(i) >= uint64(t.riders) {
		return Activity{}
	}
	return unpackActivity(t.activities.get(i), t.origin(i))
}

// riderFunds returns the base account of a rollup account, whose key is given.
func (t *rows) riderFunds(i protocol.AccountIndex, key *protocol.Key) funds {
	switch packed := t.funds.get(i); {
	case string(packed) == wideFunds:
		_, wide, _ := t.byKey.Get(*key)
		return wide
	case len(packed) > 0:
		return unpackFunds(packed)
	}
	return t.firstFunds(i)
}

// firstFunds is what an empty record stands for.
func (t *rows) firstFunds(i protocol.AccountIndex) funds {
	if int(i) < len(t.genesis.Balances) {
		return funds{balance: t.genesis.BaseBalances[i]}
	}
	return funds{}
}

// otherFunds returns the base account of a key that has no rollup account.
func (t *rows) otherFunds(key *protocol.Key) (f funds, found bool) {
	if _, changed, found := t.byKey.Get(*key); found {
		return changed, true
	}
	if i, found := t.listed.Find(key); found {
		return funds{balance: t.genesis.BaseBalances[i]}, true
	}
	return funds{}, false
}

// edits gathers records, so that each bucket is made again only once.
type edits struct {
	records []record
	packed  []byte // holds them, or at least the last
}

// add takes what has been appended to packed as the record of an index.
func (e *edits) add(i protocol.AccountIndex, packed []byte) {
	e.records = append(e.records, record{index: i, bytes: packed[len(e.packed):]})
	e.packed = packed
}

func (e *edits) applyTo(t *records) {
	slices.SortFunc(e.records, func(a, b record) int { return cmp.Compare(a.index, b.index) })
	t.set(e.records...)
	e.records = e.records[:0]
	e.packed = e.packed[:0]
}

// cover extends the rows to so many rollup accounts. The caller then sets the activity of each new one that was not opened at its origin.
func (t *rows) cover(riders int, activity func(protocol.AccountIndex) Activity) {
	var origins edits
	for n := bucketsFor(t.riders); n < bucketsFor(riders); n++ {
		first := activity(protocol.AccountIndex(n * recordsPerBucket))
		opened := min(first.Turn, first.ForcedTurn, first.ClaimTurn)
		origins.add(protocol.AccountIndex(n), binary.AppendUvarint(origins.packed, uint64(opened)))
	}
	origins.applyTo(&t.origins)
	t.riders = riders
}

// setActivity takes effect once the edits are applied to activities.
func (t *rows) setActivity(e *edits, i protocol.AccountIndex, activity Activity) {
	e.add(i, activity.pack(e.packed, t.origin(i)))
}

// setFunds keeps the windows. It has its whole effect once the edits are applied to funds.
// The rows must cover all that are opened.
func (t *rows) setFunds(e *edits, key *protocol.Key, f funds, opened *account.Directory) {
	i, isRider := opened.Find(key)
	switch {
	case !isRider:
		t.byKey.ReplaceOrInsert(*key, f)
		return
	case f.isWide():
		t.byKey.ReplaceOrInsert(*key, f)
		e.add(i, append(e.packed, wideFunds...))
		return
	case f == t.firstFunds(i):
		e.add(i, e.packed)
	default:
		e.add(i, f.pack(e.packed))
	}
	if t.byKey.Has(*key) { // Delete would copy nodes even if it found nothing
		t.byKey.Delete(*key)
	}
}

func (t *rows) allByKey() iter.Seq2[protocol.Key, funds] {
	return t.byKey.Ascend(btreemap.Min[protocol.Key](), btreemap.Max[protocol.Key]())
}

// write writes the rows much as they lie in memory.
func (t *rows) write(w *codec.Writer) {
	w.Len(t.riders)
	t.origins.write(w, bucketsFor(t.riders))
	t.activities.write(w, t.riders)
	t.funds.write(w, t.riders)
	w.Len(t.byKey.Len())
	var packed []byte
	for key, f := range t.allByKey() {
		packed = f.pack(packed[:0])
		w.Fixed(key[:])
		w.Bytes(packed)
	}
}

// read fills in new rows, which must be for so many rollup accounts. It does not look inside a record.
func (t *rows) read(r *codec.Reader, riders int) {
	if r.Uint() != uint64(riders) {
		r.Fail(errMisfit)
	}
	t.riders = riders
	t.origins = readRecords(r, bucketsFor(riders))
	t.activities = readRecords(r, riders)
	t.funds = readRecords(r, riders)
	for range r.Each {
		key := r.Key()
		t.byKey.ReplaceOrInsert(key, unpackFunds(r.Bytes()))
	}
}
