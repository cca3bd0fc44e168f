package ordering

import "testing"

func TestAPoolServesOnlyTheLargestSizeAndNeverWaits(t *testing.T) {
	var ready any = "preallocated"
	asked := 0
	p := pool[string]{takeReady: func() any {
		asked++
		return ready
	}}
	fresh := func() string { return "fresh" }

	if got := p.take(false, fresh); got != "fresh" || asked > 0 {
		t.Errorf("a small buffer is %s, and the preallocator was asked %d times", got, asked)
	}
	if got := p.take(true, fresh); got != "preallocated" {
		t.Errorf("with one ready, a large buffer is %s", got)
	}
	ready = nil
	if got := p.take(true, fresh); got != "fresh" {
		t.Errorf("with none ready, a large buffer is %s", got)
	}
}
