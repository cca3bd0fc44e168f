package flow

import (
	"slices"
	"testing"
)

func TestACopyIsRemovedFromAnyPlace(t *testing.T) {
	const most = 9
	for count := range uint64(most) {
		for gone := range count {
			var all copies
			for tag := range count {
				all = append(all, tapCopy{tap: new(Tap), tag: tag})
			}
			want := slices.Concat(all[:gone], all[gone+1:])
			if got := all.without(gone); !slices.Equal(got, want) || got.tapWith(gone) != nil {
				t.Errorf("%d copies without number %d are %v", count, gone, got)
			}
		}
	}
}

func TestATapLeavesAQueueFromAnyPlace(t *testing.T) {
	taps := []*Tap{{}, {}, {}}
	var q queue
	for gone := range taps {
		for _, tap := range taps {
			q.push(tap)
		}
		taps[gone].unqueue()
		taps[gone].unqueue()
		var got []*Tap
		for q.len() > 0 {
			got = append(got, q.pop(0))
		}
		if !slices.Equal(got, slices.Concat(taps[:gone], taps[gone+1:])) {
			t.Errorf("without number %d, %v are %v", gone, taps, got)
		}
	}
}
