package flow

import (
	"slices"
	"testing"
	"time"
)

// host runs a gateway for a third of the time, in random slices.
type host struct {
	slice      time.Duration // for how long it runs on average
	cost       time.Duration // of a message, in or out
	shedsAfter time.Duration // Never if taps grow old where the gateway cannot see it

	resumesAt, stopsAt, freeAt Time

	lag, longest time.Duration // as a gateway measures them
	measuredAt   Time
}

// compute does a gateway's work in its turn, which is at once unless it is starved.
func (w *world) compute(url string, work func()) {
	h := w.starved[url]
	if h == nil {
		work()
		return
	}
	for max(h.freeAt, w.now) >= h.stopsAt {
		h.resumesAt = h.stopsAt + time.Duration(w.random.ExpFloat64()*float64(2*h.slice))
		h.stopsAt = h.resumesAt + time.Duration(w.random.ExpFloat64()*float64(h.slice))
	}
	h.freeAt = max(h.freeAt, w.now, h.resumesAt) + h.cost
	h.longest = min(max(h.longest, h.freeAt-w.now), 200*ms)
	if w.now > h.measuredAt+50*ms {
		h.lag += (h.longest - h.lag) / 20
		h.longest = 0
		h.measuredAt = w.now
	}
	w.at(h.freeAt, work)
}

// starve gives a third of its cores to a gateway that needs half. After ten seconds another site is lost, with the leader.
func starve(t *testing.T, seed uint64, keep int, h host, isEarlierRelease bool) (alone, withLoss []*fare, sent traffic) {
	const gates, election, every, patience = 300, 240 * ms, 180 * ms, 30 * time.Second
	w := newWorld(t, seed, "a", "b", "c", "a", "b", "c")
	w.lead("a")
	w.jitter = ms
	w.isEarlierRelease = isEarlierRelease
	w.addGates(gates, 6, keep)
	w.ride(2*time.Second, every, patience, nil)
	w.takeTraffic()

	h.cost = every / (gates / 6) / 4
	w.starved = map[string]*host{w.gateways[2].URL: &h}
	before := w.ride(10*time.Second, every, patience, nil)
	for _, f := range before {
		if f.ended > 0 {
			alone = append(alone, f)
		} else {
			withLoss = append(withLoss, f)
		}
	}
	w.afflict(dark, 0, 3)
	w.lead("b")
	w.stalledUntil = w.now + election
	withLoss = append(withLoss, w.ride(5*time.Second, every, patience, nil)...)
	sent = w.takeTraffic()
	w.run(patience)
	return alone, withLoss, sent
}

// N960.
func TestGatesLeaveAStarvedGatewayOfAnEarlierRelease(t *testing.T) { leaveAStarvedGateway(t, true) }

func TestGatesLeaveAStarvedGatewayThatNamesPauses(t *testing.T) { leaveAStarvedGateway(t, false) }

func leaveAStarvedGateway(t *testing.T, isEarlierRelease bool) {
	for _, c := range []struct {
		keep int
		host
		p99, longest time.Duration // until the site is lost
	}{
		{2, host{slice: 2 * ms, shedsAfter: 200 * ms}, 100 * ms, 500 * ms},
		{2, host{slice: 20 * ms, shedsAfter: Never}, 100 * ms, 500 * ms},
		{1, host{slice: 2 * ms, shedsAfter: 200 * ms}, 200 * ms, time.Second},
	} {
		alone, withLoss, sent := starve(t, 1, c.keep, c.host, isEarlierRelease)
		if p99, longest := waits(alone)[len(alone)*99/100], slices.Max(waits(alone)); p99 > c.p99 || longest > c.longest {
			t.Errorf("with %v, the p99 is %v and the longest wait %v", c, p99, longest)
		}
		if longest := slices.Max(waits(withLoss)); longest > 1500*ms || sent.copies > (len(alone)+len(withLoss))*11/10 {
			t.Errorf("with %v and a lost site, the longest wait is %v, and the gates sent %+v", c, longest, sent)
		}
	}
}
