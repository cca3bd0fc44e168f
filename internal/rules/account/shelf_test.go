package account

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Records grow to their largest and shrink to nothing, in a table and in the clones that it leaves behind.
func TestAShelfKeepsEveryRecordInLittleMoreThanTheirRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := NewTable(make([]protocol.Amount, PageSize))
	var want [PageSize][]byte
	for _, longest := range []int{3, 40, maxRecord, maxRecord, 40, 0, 3} {
		clone := table.Clone()
		wantInClone := want
		for step := range 4 * PageSize {
			i := protocol.AccountIndex(random.IntN(PageSize))
			want[i] = bytes.Repeat([]byte{byte(step)}, random.IntN(longest+1))
			p, slot := table.writable(i)
			p.shelf.put(slot, want[i])
		}
		held := 0
		for i := range uint(PageSize) {
			held += len(want[i])
			if !bytes.Equal(table.pages[0].shelf.record(i), want[i]) || !bytes.Equal(clone.pages[0].shelf.record(i), wantInClone[i]) {
				t.Fatalf("with records of up to %d bytes, that of account %d is wrong", longest, i)
			}
		}
		// The allocator rounds up by as much as a quarter.
		if room := cap(table.pages[0].shelf.records); room > held+held/3+4*maxRecord {
			t.Errorf("P10: records of %d bytes take %d", held, room)
		}
	}
}
