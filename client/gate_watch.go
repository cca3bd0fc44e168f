package client

import "time"

const (
	tickInterval = 50 * time.Millisecond
	// A slow answer may be the sequencer failing over, which no other gateway
	// would mend. So after pingTicks of silence the gate pings, and only if that
	// too goes unanswered does it leave. Counting ticks and not time means that a
	// gate which was itself held up does not blame its gateway.
	pingTicks   = 2
	silentTicks = 5
	// A gateway that says nothing but "try again" may be the one that is cut off.
	uselessTicks = 60

	// When every gateway is slow, leaving one only adds to the load of all. So each departure
	// doubles the silence that a ping and the next departure take. Each quick verdict undoes one
	// doubling, and staying for calmFactor times as long as that silence undoes them all.
	mostDoublings = 5
	calmFactor    = 4

	// returnInterval is how often a gate on its standby asks whether it can go back.
	returnInterval = 3 * time.Second
)

// watch decides when a gate gives up on its gateway.
type watch struct {
	silent    int // ticks since anything was heard, while an answer was due
	useless   int // ticks since a tap was settled, while some were parked
	doublings int
	left      time.Time
	asked     time.Time // whether it can go back
}

// settled records that the gateway gave a verdict, and how long it took.
func (w *watch) settled(took time.Duration) {
	if w.useless = 0; took < pingTicks*tickInterval {
		w.doublings = max(w.doublings-1, 0)
	}
}

// tick counts one tick, and says whether to ping the gateway or to leave it.
func (w *watch) tick(taps *tapBook, now time.Time) (ping, leave bool) {
	if len(taps.parked) > 0 {
		w.useless++
	}
	if w.silent == 0 && w.calm(now) {
		w.doublings = 0
	}
	if taps.sent > 0 {
		w.silent++
		ping = w.silent == pingTicks<<w.doublings
	}
	if w.silent >= silentTicks<<w.doublings {
		w.doublings, w.left = min(w.doublings+1, mostDoublings), now
		return false, true
	}
	return ping, w.useless >= uselessTicks
}

func (w *watch) calm(now time.Time) bool {
	return now.Sub(w.left) > calmFactor*silentTicks*tickInterval<<w.doublings
}

// askToReturn takes a gate back to its first line once that answers a ping. Or else
// a gateway that was only paused would stay idle, and another carry twice its share.
// The caller holds the lock.
func (g *Gate) askToReturn() {
	if g.active == nil || g.active == g.lines[0] {
		return
	}
	first, w, now := g.lines[0], &g.watch, time.Now()
	if first.hangUp == nil || len(first.pings) > 0 || now.Sub(w.asked) < returnInterval || !w.calm(now) {
		return
	}
	w.asked = now
	first.ping(func(err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if err == nil && g.active != first {
			g.use(first)
		}
	})
}

// probe pings a gateway that has gone quiet. The caller holds the lock.
func (g *Gate) probe(l *line, now time.Time) {
	l.ping(func(err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if err == nil && l == g.active {
			g.taps.window.answered(now, time.Now())
			g.flush()
		}
	})
}

// tick does all that depends on time: deadlines, retries, and noticing silence.
func (g *Gate) tick() {
	now := time.Now()
	g.mu.Lock()
	expired := g.taps.expire(now, g.life.Err() != nil)
	g.taps.retryOne(now)
	g.taps.window.check(g.taps.sent, now)
	if l := g.active; l != nil {
		switch ping, leave := g.watch.tick(&g.taps, now); {
		case leave && g.standby() != nil:
			g.use(g.standby()) // the old line stays open, to come back to without a handshake
		case leave:
			l.hangUp()
			g.use(nil)
		case ping:
			g.probe(l, now)
		}
	}
	if g.flush(); len(g.taps.pending) > 0 {
		g.timer.Reset(tickInterval)
	}
	g.mu.Unlock()
	for _, t := range expired {
		t.done(0, t.failure)
	}
}
