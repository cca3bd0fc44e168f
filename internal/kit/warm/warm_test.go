package warm

import (
	"reflect"
	"slices"
	"testing"
)

type link struct {
	next   any
	buffer []byte
}

func addressOf(pointer any) uintptr { return reflect.ValueOf(pointer).Pointer() }

func TestAFootprintGoesAsDeepAsItIsTold(t *testing.T) {
	third := new(link)
	second := &link{next: third}
	first := &link{next: second, buffer: make([]byte, 0, 2*sliceSize)}
	var f Footprint
	f.AddDeep(reflect.ValueOf(first), 2)
	for name, c := range map[string]struct {
		address uintptr
		held    bool
	}{
		"the first":          {addressOf(first), true},
		"the second":         {addressOf(second), true},
		"the third":          {addressOf(third), false},
		"the buffer's start": {addressOf(first.buffer), true},
		"the buffer's rest":  {addressOf(first.buffer) + sliceSize, false},
	} {
		if f.Holds(c.address) != c.held {
			t.Errorf("%s: held is not %v", name, c.held)
		}
	}
}

func TestEachDoesAllTheWorkWhateverTheFootprints(t *testing.T) {
	var chain *link
	for range 2 * maxParts {
		chain = &link{next: chain}
	}
	var full, unmapped Footprint
	full.AddDeep(reflect.ValueOf(chain), 3*maxParts)
	unmapped.add(8, maxPartSize)
	var done []int
	Each([]*Footprint{nil, &full, {}, &unmapped}, func(f *Footprint) *Footprint { return f }, func(i int, _ *Footprint) { done = append(done, i) })
	if full.count != maxParts || !slices.Equal(done, []int{0, 1, 2, 3}) {
		t.Errorf("the full one has %d parts, and the work was %v", full.count, done)
	}
}

func TestEachItemIsDueOnceAndBeforeItsTurn(t *testing.T) {
	for bursts := 1; bursts <= 3; bursts++ {
		for items := []int{}; len(items) <= 6*burst; items = append(items, len(items)) {
			var asked []int
			for now := range items {
				asked = append(asked, Due(items, now, bursts)...)
				if ahead := len(asked) - now; ahead > (bursts+1)*burst || ahead <= bursts*burst && len(asked) < len(items) {
					t.Fatalf("%d of %d items were due by number %d, at %d bursts ahead", len(asked), len(items), now, bursts)
				}
			}
			if !slices.Equal(asked, items) {
				t.Fatalf("of %d items, these were due: %v", len(items), asked)
			}
		}
	}
}
