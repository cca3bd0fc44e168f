package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N920. A few riders are told busy or too_early wherever they are sent. They use up their gate's tokens, and are all that its standby is sent.
func TestRidersWhoArePutOffKeepNoFareAtALostSite(t *testing.T) {
	const election, patience = 180 * ms, 3 * time.Second
	for _, every := range []time.Duration{15 * ms, 100 * ms, 700 * ms} {
		w := newWorld(t, 1, "a", "b")
		w.addGates(32, 2, 2)
		putOffSome := func(f *fare) {
			if w.random.Int64N(int64(every+300*ms)) < int64(every) {
				f.putOff = []error{protocol.Busy, protocol.TooEarly}[w.random.IntN(2)]
			}
		}
		for round := range 6 {
			w.ride(8*time.Second, every, patience, putOffSome)
			w.afflict(paused, round%2)
			w.stalledUntil = w.now + election
			fares := w.ride(4*time.Second, every, patience, putOffSome)
			w.afflict(well, round%2)
			w.run(100 * ms)
			fares = slices.DeleteFunc(fares, func(f *fare) bool { return f.putOff != nil })
			if longest := slices.Max(waits(fares)); longest > 500*ms {
				t.Errorf("with a tap each %v, a fare waited %v in round %d", every, longest, round)
			}
		}
	}
}
