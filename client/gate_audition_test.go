package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// awayHistory has a gate with no standby that is on the second of three gateways. The first has a network of its own.
type awayHistory struct {
	history
	first      network
	firstDials atomic.Int32
}

func playAway(t *testing.T, roundTrip, every time.Duration, play func(*awayHistory)) {
	synctest.Test(t, func(t *testing.T) {
		h := new(awayHistory)
		h.T = t
		h.every = every
		h.patience = 500 * time.Millisecond
		for _, n := range []*network{&h.network, &h.first} {
			n.roundTrip = roundTrip
			n.ailments = map[string]ailment{"first:1": down}
			n.charged = map[string]bool{}
		}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if address != "first:1" {
				return h.dial(ctx, address)
			}
			h.firstDials.Add(1)
			return h.first.dial(ctx, address)
		}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1", "http://third:1"}, WithDial(dial))
		defer h.end()
		defer h.first.change(func() { h.first.closed = true })
		play(h)
	})
}

func (h *awayHistory) setFirst(found ailment) {
	h.first.change(func() { h.first.ailments["first:1"] = found })
}

func (h *awayHistory) wantAllAdmitted(span time.Duration) {
	h.Helper()
	if shut, _ := h.ride(span); shut > 0 {
		h.Errorf("it keeps out %d riders", shut)
	}
}

// Some taps are always on their way, and most have no time left for a second round trip.
func TestGoingBackLosesNoRiderWhoseTapIsOnItsWay(t *testing.T) {
	playAway(t, 300*time.Millisecond, 20*time.Millisecond, func(h *awayHistory) {
		h.setFirst(well)
		h.wantAllAdmitted(time.Minute)
		h.change(func() { h.ailments["second:1"] = full })
		h.wantAllAdmitted(5 * time.Second)
	})
}

func TestTryingAnIllFirstGatewayLosesNoRider(t *testing.T) {
	for _, found := range []ailment{paused, cutOff, full, down} {
		playAway(t, time.Millisecond, 200*time.Millisecond, func(h *awayHistory) {
			h.setFirst(found)
			h.wantAllAdmitted(2 * time.Minute)
			if dials := h.firstDials.Load(); dials > 13 {
				h.Errorf("with ailment %d it dialled %d times in two minutes", found, dials)
			}
		})
	}
}

// Its answer is prompt, for a gate that is already so far away, but comes just after a rider has given up.
func TestAGateDoesNotGoBackToAGatewayThatIsTooFarForItsRiders(t *testing.T) {
	playAway(t, 250*time.Millisecond, 200*time.Millisecond, func(h *awayHistory) {
		h.first.change(func() { h.first.roundTrip = 498 * time.Millisecond })
		h.setFirst(well)
		h.wantAllAdmitted(2 * time.Minute)
	})
}

// The failovers come at every stage of a try at the first gateway, which opens its connections and confirms nothing.
func TestAFailoverNeverTurnsToALineOnTrial(t *testing.T) {
	for after := redialFirst; after < 2*redialFirst; after += 250 * time.Millisecond {
		playAway(t, time.Millisecond, 200*time.Millisecond, func(h *awayHistory) {
			h.setFirst(cutOff)
			h.ride(after)
			h.change(func() { h.ailments["second:1"] = paused })
			h.wantAllAdmitted(5 * time.Second)
		})
	}
}

func TestAGateThatHasGoneBackFailsOverAndGoesBackAgain(t *testing.T) {
	playAway(t, time.Millisecond, 500*time.Millisecond, func(h *awayHistory) {
		for range 3 {
			h.setFirst(well)
			h.wantAllAdmitted(time.Minute)
			h.change(func() { h.ailments["second:1"] = full })
			h.wantAllAdmitted(5 * time.Second)
			h.change(func() { clear(h.ailments) })
			h.setFirst(paused)
			h.wantAllAdmitted(5 * time.Second)
		}
	})
}
