package ordering

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestPassagesLastTenMinutesBeyondFinalityAtPeak(t *testing.T) {
	const perSecond = 30_000
	seconds := int(protocol.FinalityDepth)*int(protocol.DefaultBlockTime.Seconds()) + 600
	if keptPassages < seconds*perSecond {
		t.Fatalf("%d passages last %d s, not %d", keptPassages, keptPassages/perSecond, seconds)
	}
}

func TestPassagesKeepTheNewestInBoundedRoom(t *testing.T) {
	const keep, largest = 3000, 1024
	p := passages{keep: keep, largest: largest}
	of := func(position protocol.Position) fingerprint { return fingerprintOf(protocol.Hash{}, uint64(position)) }
	for position := range protocol.Position(5 * keep) {
		p.add(passage{fingerprint: of(position), position: position})
		oldest := max(position, keep) - keep
		if got, found := p.find(of(oldest)); !found || got != oldest {
			t.Fatalf("after passage %d, number %d is at %d (found: %v)", position, oldest, got, found)
		}
		room := 0
		for _, v := range p.volumes {
			room += cap(v.entries)
		}
		if room > keep+2*largest {
			t.Fatalf("after passage %d there is room for %d", position, room)
		}
	}
	const end = 4*keep + 500
	p.cutAt(end)
	for position := protocol.Position(4 * keep); position < 5*keep; position++ {
		if _, found := p.find(of(position)); found != (position < end) {
			t.Fatalf("after a cut at %d, passage %d is found: %v", end, position, found)
		}
	}
}
