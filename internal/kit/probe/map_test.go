package probe

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestASteadyMapKeepsItsSizeWhileItsKeysChange(t *testing.T) {
	const held = 1300
	var m Map[int, int]
	for key := range 20 * held {
		m.Set(key, 1)
		m.Set(key, key)
		m.Delete(key - held)
		oldest := max(0, key+1-held)
		if m.Has(oldest-1) || !m.Has(oldest) || m.Get(oldest) != oldest || m.count != key+1-oldest || len(m.slots) > 2048 {
			t.Fatalf("with the keys from %d to %d, it counts %d in %d slots, and the first gives %d", oldest, key, m.count, len(m.slots), m.Get(oldest))
		}
	}
}

func TestAMapIsLikeGos(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var m Map[int, int]
	want := map[int]int{}
	for step := range 20_000 {
		key := random.IntN(100)
		m.Prefetch(key)
		switch choice := random.IntN(1000); {
		case choice == 0:
			m.Clear()
			clear(want)
		case choice < 10:
			clone := m.Clone()
			m.Set(-1, 1)
			m = clone
		case choice < 400+step/1000%2*580: // it nearly empties, every so often
			m.Shrink()
			m.Delete(key)
			delete(want, key)
		default:
			m.Set(key, step)
			want[key] = step
		}
		got := map[int]int{}
		for key, value := range m.All {
			got[key] = *value
		}
		other := random.IntN(100)
		if _, has := want[other]; !maps.Equal(got, want) || m.Len() != len(want) || m.Has(other) != has || m.Get(other) != want[other] {
			t.Fatalf("after step %d it has %v, not %v", step, got, want)
		}
	}
}
