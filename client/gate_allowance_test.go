package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/lab/bubble"
)

// awayHistory has a gate that is on its second gateway. The first has a network of its own.
type awayHistory struct {
	history
	first network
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

// playReturn has a gate whose riders wait 500 ms, and whose first gateway has been down for a while.
func playReturn(t *testing.T, toFirst, toSecond time.Duration, opts []Option, play func(*awayHistory)) {
	bubble.Test(t, func(t *testing.T) {
		h := new(awayHistory)
		h.T = t
		h.every = 200 * time.Millisecond
		h.patience = 500 * time.Millisecond
		h.roundTrip = toSecond
		h.first.roundTrip = toFirst
		for _, n := range []*network{&h.network, &h.first} {
			n.ailments = map[string]ailment{"first:1": down}
			n.charged = map[string]bool{}
		}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if address == "first:1" {
				return h.first.dial(ctx, address)
			}
			return h.dial(ctx, address)
		}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, append(opts, WithDial(dial))...)
		defer h.end()
		defer h.first.change(func() { h.first.closed = true })
		h.wantAllAdmitted(5 * time.Second)
		play(h)
	})
}

func (h *awayHistory) isOnFirst() bool {
	h.gate.mu.Lock()
	defer h.gate.mu.Unlock()
	return h.gate.machine.Choose(&flow.Tap{Deadline: h.gate.now() + h.patience}, h.gate.now()).URL == "http://first:1"
}

// N412. A handshake of over 2 s gives no guess at the round trip.
func TestAnIdleGateDoesNotGoBackToAGatewayThatIsTooFar(t *testing.T) {
	for _, toFirst := range []time.Duration{498 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
		playReturn(t, toFirst, 250*time.Millisecond, []Option{WithStandby()}, func(h *awayHistory) {
			h.setFirst(well)
			time.Sleep(time.Minute)
			h.wantAllAdmitted(time.Minute)
		})
	}
}

// N412.
func TestPatientTapsDoNotTakeAGateBackToAGatewayThatIsTooFar(t *testing.T) {
	for _, opts := range [][]Option{nil, {WithStandby()}} {
		playReturn(t, 498*time.Millisecond, 250*time.Millisecond, opts, func(h *awayHistory) {
			h.setFirst(full)
			for i := range 120 {
				if i == 60 {
					h.setFirst(well)
				}
				if _, err := h.gate.Tap(h.Context(), []byte("collected")); err != nil {
					h.Fatal(err)
				}
				time.Sleep(time.Second)
			}
			for range 10 {
				if _, err := h.gate.Admit(h.Context(), []byte("patient"), NewAttempt()); err != nil {
					h.Fatal(err)
				}
				h.wantAllAdmitted(time.Second)
			}
		})
	}
}

func TestAGateGoesBackToItsFirstGatewayUnlessThatIsFurther(t *testing.T) {
	for _, way := range []struct{ toFirst, toSecond time.Duration }{
		{1, 1}, {200, 1}, {1, 450}, {350, 250}, {450, 450}, {480, 480},
	} {
		for _, idle := range []bool{false, true} {
			playReturn(t, way.toFirst*time.Millisecond, way.toSecond*time.Millisecond, []Option{WithStandby()}, func(h *awayHistory) {
				h.setFirst(well)
				if idle {
					time.Sleep(15 * time.Second)
				} else {
					h.wantAllAdmitted(15 * time.Second)
				}
				if h.isOnFirst() != (way.toFirst <= way.toSecond) {
					h.Errorf("with its gateways %d and %d ms away, and idle %v, it is on the wrong one", way.toFirst, way.toSecond, idle)
				}
				h.wantAllAdmitted(5 * time.Second)
			})
		}
	}
}

func TestAGateGoesBackOnceItsFirstGatewayIsNearAgain(t *testing.T) {
	playReturn(t, 498*time.Millisecond, 250*time.Millisecond, []Option{WithStandby()}, func(h *awayHistory) {
		h.setFirst(well)
		h.wantAllAdmitted(time.Minute)
		h.first.change(func() { h.first.roundTrip = time.Millisecond })
		h.wantAllAdmitted(5 * time.Second)
		if !h.isOnFirst() {
			h.Error("it has not gone back")
		}
	})
}

func TestOneHastyTapDoesNotKeepAGateFromANearGateway(t *testing.T) {
	playReturn(t, 20*time.Millisecond, time.Millisecond, []Option{WithStandby()}, func(h *awayHistory) {
		ctx, cancel := context.WithTimeout(h.Context(), 10*time.Millisecond)
		defer cancel()
		if _, err := h.gate.Tap(ctx, []byte("hasty")); err != nil {
			h.Fatal(err)
		}
		h.setFirst(well)
		h.wantAllAdmitted(15 * time.Second)
		if !h.isOnFirst() {
			h.Error("it has not gone back")
		}
	})
}
