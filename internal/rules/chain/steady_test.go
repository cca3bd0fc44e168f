package chain

import "testing"

func TestASteadyMapKeepsItsSizeWhileItsKeysChange(t *testing.T) {
	const held = 1300
	var m steadyMap[int, int]
	for key := range 20 * held {
		m.set(key, 1)
		m.set(key, key)
		m.delete(key - held)
		oldest := max(0, key+1-held)
		if m.has(oldest-1) || !m.has(oldest) || m.get(oldest) != oldest || m.count != key+1-oldest || len(m.slots) > 2048 {
			t.Fatalf("with the keys from %d to %d, it counts %d in %d slots, and the first gives %d", oldest, key, m.count, len(m.slots), m.get(oldest))
		}
	}
}
