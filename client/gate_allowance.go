package client

import (
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// recentTaps is how many confirmed taps of each purpose a gate goes by.
const recentTaps = 16

// allowances are the times that a gate's latest confirmed taps were given. Each purpose has
// its own, or a run of patient collections would make the gate forget how soon its riders give up.
type allowances struct {
	admits   [recentTaps]time.Duration // newest first, and zero where there has been none
	collects [recentTaps]time.Duration
}

func (a *allowances) note(confirmed *tap) {
	recent := a.collects[:]
	if confirmed.purpose == kestrelv1.Purpose_PURPOSE_ADMIT {
		recent = a.admits[:]
	}
	copy(recent[1:], recent)
	recent[0] = confirmed.deadline.Sub(confirmed.added)
}

// nearEnough reports whether a gate may give up the line in use for one that took so long over an answer.
// Going back is never needed, so it may use up only half of what any recent tap had beyond the round
// trip. The other half is for answers that are slower than this one. The caller holds the lock.
func (g *Gate) nearEnough(took time.Duration) bool {
	if took < slowBy {
		return true // or one tap that was given next to no time would keep the gate from a gateway beside it
	}
	roundTrip := g.taps.window.roundTrip
	for _, recent := range [][]time.Duration{g.allowances.admits[:], g.allowances.collects[:]} {
		for _, allowed := range recent {
			if allowed > 0 && took-roundTrip > (allowed-roundTrip)/2 {
				return false
			}
		}
	}
	return true
}

// returnIfIdle takes a gate with no tap pending back to its first line, which has just opened. A handshake takes
// a round trip or more, so a short one is proof enough, and a long one calls for a ping. The caller holds the lock.
func (g *Gate) returnIfIdle(first *line) {
	if len(g.taps.pending) > 0 {
		return
	}
	if g.nearEnough(first.opening) {
		g.use(first)
		return
	}
	sentAt := time.Now()
	first.ping(func(err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if err == nil && g.active != first && len(g.taps.pending) == 0 && g.nearEnough(time.Since(sentAt)) {
			g.use(first)
		}
	})
}
