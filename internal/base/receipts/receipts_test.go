package receipts

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARecordIsRightOrMissing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	table, err := Open(disk.Dir(filepath.Dir(path)), filepath.Base(path))
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	records := []Record{
		{BatchHeight: 1 << 40, Place: math.MaxUint32},
		{Failure: protocol.BelowFee, BatchHeight: 900, QueueHeight: 3, Place: 7},
	}
	if err := table.Put(5, records); err != nil {
		t.Fatal(err)
	}
	for i, want := range records {
		if got, found := table.Get(5 + uint64(i)); !found || got != want {
			t.Errorf("record %d is %+v, want %+v", i, got, want)
		}
	}
	for _, number := range []uint64{0, 4, 7, math.MaxUint64} {
		if got, found := table.Get(number); found {
			t.Errorf("record %d was never written, and is %+v", number, got)
		}
	}

	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := 6 * RecordSize * 8; bit < len(sound)*8; bit++ {
		sound[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, sound, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, found := table.Get(6); found {
			t.Fatalf("with bit %d flipped, the record is %+v", bit, got)
		}
		sound[bit/8] ^= 1 << (bit % 8)
	}
}
