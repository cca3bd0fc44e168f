package bounded

import "testing"

func TestAKeyLastsAsLongAsItsLatestWrite(t *testing.T) {
	m := NewMap[string, int](3)
	for i, key := range []string{"a", "b", "a", "c", "d"} {
		m.Set(key, i+1)
	}
	restored := NewMap[string, int](3)
	for _, write := range m.History() {
		restored.Push(write.Key, write.Value)
	}
	for _, m := range []*Map[string, int]{&m, &restored} {
		if m.Get("a") != 3 || m.Get("b") != 0 {
			t.Fatalf("a is %d and b is %d", m.Get("a"), m.Get("b"))
		}
		m.Set("e", 6)
		if m.Get("a") != 0 || m.Get("c") != 4 {
			t.Fatalf("one write later a is %d and c is %d", m.Get("a"), m.Get("c"))
		}
	}
}
