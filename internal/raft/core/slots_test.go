package core

import (
	"testing"

	"pgregory.net/rapid"
)

func TestSlotsBehaveLikeASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var paged slots
		var plain []int64
		var next int64
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				for range rapid.IntRange(0, 2*slotsPerPage).Draw(t, "count") {
					next++
					paged.push(slot{total: next})
					plain = append(plain, next)
				}
			},
			"keep": func(t *rapid.T) {
				plain = plain[:rapid.IntRange(0, len(plain)).Draw(t, "count")]
				paged.keepFirst(len(plain))
			},
			"drop": func(t *rapid.T) {
				count := rapid.IntRange(0, len(plain)).Draw(t, "count")
				plain = plain[count:]
				paged.dropFirst(count)
			},
			"": func(t *rapid.T) {
				for i := range max(paged.count, len(plain)) {
					if paged.at(i).total != plain[i] {
						t.Fatalf("slot %d holds %d, not %d", i, paged.at(i).total, plain[i])
					}
				}
			},
		})
	})
}
