package chain

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The hashes are few, and lie on both sides of the table's end, so that runs are long and wrap around.
func TestAPointerTableFindsWhatItHoldsAndKeepsItsSize(t *testing.T) {
	const held = 60
	random := rand.New(rand.NewPCG(1, 2))
	var table pointerTable
	var entries []slot
	for n := range uint32(20_000) {
		entry := slot{hash: max(1, math.MaxUint32-20+random.Uint32N(80)), to: pointer{element: n}}
		table.add(entry.hash, entry.to)
		entries = append(entries, entry)
		if len(entries) > held {
			i := random.IntN(len(entries))
			gone := entries[i]
			entries = slices.Delete(entries, i, i+1)
			table.remove(gone.hash, gone.to)
			if slices.Contains(slices.Collect(table.candidates(gone.hash)), gone.to) {
				t.Fatalf("step %d: %v is still there", n, gone)
			}
		}
		for _, entry := range entries {
			if !slices.Contains(slices.Collect(table.candidates(entry.hash)), entry.to) {
				t.Fatalf("step %d: %v is lost", n, entry)
			}
		}
	}
	if table.count != held || len(table.slots) != 128 {
		t.Errorf("it holds %d in %d slots", table.count, len(table.slots))
	}
}
