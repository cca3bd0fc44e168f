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
