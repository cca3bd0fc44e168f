package index

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
)

func TestSampleBeginsWithTheLikelyRunAndVisitsEachPartOnce(t *testing.T) {
	x := must(Open(new(disktest.Disk), "index"))
	defer func() { check(x.Close()) }()
	for value := uint64(1); value <= fanout; value++ { // the last stays in memory, so none is merged
		check(x.Flush())
		check(x.Add([]Pair{{7, value}}, value))
	}
	for likely, want := range map[uint64][]uint64{0: {4, 3, 2, 1}, 1: {1, 4, 3, 2}, 2: {2, 4, 3, 1}} {
		var got []uint64
		check(x.Sample(Named(7, 0), likely, func(p Pair) bool {
			got = append(got, p.Value)
			return true
		}))
		if !slices.Equal(got, want) {
			t.Errorf("with %d likely it visited %v, want %v", likely, got, want)
		}
	}
}
