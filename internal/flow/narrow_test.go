package flow

import (
	"testing"
	"time"
)

// sharedLink passes so many packets a second, both ways together, and drops those that find its queue full.
// TCP sends the oldest that was dropped again after 20 ms, then 40, with all that lie behind it in one packet.
type sharedLink struct {
	perPacket time.Duration
	queue     int
	freeAt    Time
	dropped   int
	behind    map[*Time][]func() // by connection and direction: the messages from one that was dropped on
}

func (l *sharedLink) admit(now Time) bool {
	if l.freeAt > now+Time(l.queue)*l.perPacket {
		l.dropped++
		return false
	}
	l.freeAt = max(l.freeAt, now) + l.perPacket
	return true
}

func (l *sharedLink) carry(w *world, last *Time, way time.Duration, arrive func()) {
	deliver := func(arrive func()) {
		*last = max(*last, l.freeAt+way)
		w.at(*last, arrive)
	}
	var again func(after time.Duration)
	again = func(after time.Duration) {
		w.at(w.now+2*way+after, func() {
			if !l.admit(w.now) {
				again(min(2*after, time.Second))
				return
			}
			for _, each := range l.behind[last] {
				deliver(each)
			}
			delete(l.behind, last)
		})
	}
	switch {
	case len(l.behind[last]) > 0:
		l.behind[last] = append(l.behind[last], arrive)
	case l.admit(w.now):
		deliver(arrive)
	default:
		l.behind[last] = []func(){arrive}
		again(20 * ms)
	}
}

// J23. The gates' own copies, pings and handshakes must not keep it full. The manual asks for room for three times the peak.
func TestALinkThatGatesShareClearsAfterAFault(t *testing.T) {
	const gates, every, patience = 300, 300 * ms, 3 * time.Second
	for name, fault := range map[string]func(*world){
		"a short stall":     func(w *world) { w.stalledUntil = w.now + 300*ms },
		"a long stall":      func(w *world) { w.stalledUntil = w.now + 4*time.Second },
		"a gap":             func(w *world) { w.shared.freeAt = w.now + 4*time.Second },
		"a gateway is lost": func(w *world) { w.afflict(killed, 0) },
	} {
		for room, clearBy := range map[float64]time.Duration{3: 6 * time.Second, 1.4: 30 * time.Second} {
			w := newWorld(t, 1, "a", "b", "c", "a")
			w.addGates(gates, 4, 2)
			w.shared = &sharedLink{perPacket: time.Duration(float64(every) / gates / 2 / room), queue: 60, behind: map[*Time][]func(){}}
			w.ride(2*time.Second, every, patience, nil)
			began := w.now
			fault(w)
			fares := w.ride(clearBy+10*time.Second, every, patience, nil)
			w.run(patience)
			var lastSlow time.Duration
			for _, f := range fares {
				wantRightOutcome(t, f)
				if f.Err != nil || f.ended-f.added > 500*ms {
					lastSlow = max(lastSlow, f.added-began)
				}
			}
			if lastSlow > clearBy {
				t.Errorf("with room for %v times the taps, a rider is still held up %v after %s", room, lastSlow, name)
			}
		}
	}
}
