package chain

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The hashes are few, and some lie at their shard's end, so that runs are long and wrap around.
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
	// The hashes fall in the first shard and the last, and neither ever holds more than all.
	if table.count() != held || table.slotCount() > 256+128 {
		t.Errorf("it holds %d in %d slots", table.count(), table.slotCount())
	}
}

func (t *pointerTable) count() (count int) {
	for _, s := range t {
		count += s.count
	}
	return count
}

func (t *pointerTable) slotCount() (count int) {
	for _, s := range t {
		count += len(s.slots)
	}
	return count
}

// fullBlock is how many transfers, deposits and forced requests a block can hold.
const fullBlock = 106_496

// A block waits while the table grows, so no one block may have to move most of it.
func TestAPointerTableGrowsALittleAtATime(t *testing.T) {
	const perBlock = fullBlock / 16
	var table pointerTable
	for block := range uint32(64) {
		before := table.slotCount()
		for n := range uint32(perBlock) {
			table.add(hashOf(block*perBlock+n), pointer{serial: block, element: n})
		}
		if after := table.slotCount(); block >= 16 && after > before+before/3 {
			t.Fatalf("in block %d it grew from %d slots to %d", block, before, after)
		}
	}
}

func BenchmarkPointerTableSlowestBlock(b *testing.B) {
	var slowest time.Duration
	for b.Loop() {
		var table pointerTable
		for block := range uint32(64) {
			start := time.Now()
			for n := range uint32(fullBlock) {
				table.add(hashOf(block*fullBlock+n), pointer{serial: block, element: n})
			}
			slowest = max(slowest, time.Since(start))
		}
	}
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
}
