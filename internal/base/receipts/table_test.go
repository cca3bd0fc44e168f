package receipts

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func open(t *testing.T, dir disk.FS) *Table {
	t.Helper()
	table, err := Open(dir, "table")
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func numbered(r Range) (records []Record) {
	for number := r.From; number < r.To; number++ {
		records = append(records, Record{BatchHeight: protocol.Height(number + 1)})
	}
	return records
}

func expectGaps(t *testing.T, when string, table *Table, want ...Range) {
	t.Helper()
	if got := table.Gaps(); !slices.Equal(got, want) {
		t.Fatalf("%s, the gaps are %v, want %v", when, got, want)
	}
}

func TestATableKnowsItsGaps(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	peer := open(t, new(disktest.Disk))
	check(peer.Put(0, numbered(Range{0, 50})))
	dir := new(disktest.Disk)
	table := open(t, dir)
	check(table.Put(0, numbered(Range{0, 10})))
	table.Expect(30)
	check(table.Put(30, numbered(Range{30, 40})))
	expectGaps(t, "after a snapshot", table, Range{10, 30})

	dir.Fault = func() error { return errors.New("the disk is full") }
	if table.Put(40, numbered(Range{40, 50})) == nil {
		t.Fatal("the write did not fail")
	}
	dir.Fault = nil
	check(table.Close())
	table = open(t, dir)
	expectGaps(t, "after a failed write and a restart", table, Range{10, 30}, Range{40, 50})

	sent := peer.Read(Range{0, 50})
	sent[20*RecordSize+5] ^= 1
	check(table.Fill(1, sent), table.Fill(0, sent))
	expectGaps(t, "after a copy in the wrong place, and a damaged one", table, Range{20, 21})
	check(table.Fill(20, peer.Read(Range{20, 21})))
	expectGaps(t, "after a sound copy", table)

	dir.Fault = func() error { return errors.New("input/output error") }
	if table.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	dir.Fault = nil
	expectGaps(t, "after a failed sync", table, Range{0, 50})
	table.Check(Range{0, 50})
	expectGaps(t, "after a check", table)

	check(table.file.Truncate(5*RecordSize), table.Put(50, numbered(Range{50, 60})))
	table.Check(table.Gaps()[0])
	expectGaps(t, "after it was cut short and grew again", table, Range{5, 50})
}

// Whatever is written, skipped, refused or cut off by the power, a record that is in no gap is there.
func TestNoRecordIsLostUnnoticed(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir := new(disktest.Disk)
		table := open(t, dir)
		var end uint64
		for step := range 200 {
			dir.Fault = nil
			if random.IntN(5) == 0 {
				dir.Fault = func() error { return errors.New("a fault") }
			}
			next := Range{end, end + random.Uint64N(8)}
			old := Range{From: random.Uint64N(end + 1)}
			old.To = min(end, old.From+random.Uint64N(8))
			switch choice := random.IntN(50); {
			case choice < 20:
				_ = table.Put(next.From, numbered(next))
				end = next.To
			case choice < 35:
				end = next.To
				table.Expect(end)
			case choice < 42:
				_ = table.Put(old.From, numbered(old))
			case choice < 46:
				table.Check(old)
			case choice < 49:
				_ = errors.Join(table.Sync(), dir.Sync())
			default:
				dir = dir.AfterUnorderedPowerCut(50, random)
				table = open(t, dir)
				table.Expect(end)
			}
			if len(table.Gaps()) > maxGaps {
				t.Fatalf("P10: seed %d has %d gaps", seed, len(table.Gaps()))
			}
			all := table.Read(Range{0, end})
			for number := range end {
				if _, sound := decode(all[number*RecordSize:], number); !sound && !table.Lacks(Range{number, number + 1}) {
					t.Fatalf("seed %d, step %d: record %d is gone, and the gaps are %v", seed, step, number, table.Gaps())
				}
			}
		}
	}
}

func TestWhatHasBeenGivenUpIsNotDamaged(t *testing.T) {
	table := open(t, new(disktest.Disk))
	if err := errors.Join(table.Put(20, numbered(Range{20, 30})), table.Forget(19)); err != nil {
		t.Fatal(err)
	}
	if table.Check(Range{0, 30}) || !table.Check(Range{0, 19}) {
		t.Error("only record 19 is lacking")
	}
	expectGaps(t, "after a check", table, Range{19, 20})
	if err := table.Forget(20); err != nil || !table.Check(Range{0, 30}) {
		t.Errorf("it is not whole without what it has given up: %v", err)
	}
}

func TestAReadOfAForgottenRecordDoubtsNoOther(t *testing.T) {
	table := open(t, disk.Dir(t.TempDir()))
	defer table.Close()
	if err := errors.Join(table.Put(0, numbered(Range{0, 3000})), table.Forget(2000)); err != nil {
		t.Fatal(err)
	}
	table.Get(100)
	expectGaps(t, "after the read", table)
}
