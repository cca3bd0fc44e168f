package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// A few verdicts are slow, and then the gateway is paused. The standby is well throughout.
func TestAFewSlowVerdictsDoNotSpoilAFailover(t *testing.T) {
	for _, slow := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			h := newFailover(t, 200*time.Millisecond)
			defer h.end()
			h.ride(5 * time.Second)
			h.change(func() { h.roundTrip = slow })
			h.ride(600 * time.Millisecond)
			h.change(func() { h.roundTrip = time.Millisecond })
			h.change(func() { h.ailments["first:1"] = paused })
			if shut, _ := h.ride(5 * time.Second); shut > 0 {
				t.Errorf("after verdicts of %v, it keeps out %d riders who wait 500 ms", slow, shut)
			}
		})
	}
}

func newFailover(t *testing.T, every time.Duration) *history {
	h := &history{T: t, every: every, patience: 500 * time.Millisecond}
	h.roundTrip = time.Millisecond
	h.ailments = map[string]ailment{}
	h.charged = map[string]bool{}
	h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
	return h
}

// The sequencer is slow, so pings are answered at once. Riders would wait for long, so no deadline hurries the gate.
func TestASlowSequencerDoesNotSpoilAFailover(t *testing.T) {
	for _, every := range []time.Duration{7, 130, 320, 700} {
		for _, slow := range []time.Duration{120, 260, 440} {
			synctest.Test(t, func(t *testing.T) {
				h := newFailover(t, every*time.Millisecond)
				defer h.end()
				h.patience = time.Minute
				h.ride(2 * time.Second)
				h.change(func() { h.sequencerDelay = slow * time.Millisecond })
				h.ride(3 * time.Second)
				h.change(func() {
					h.sequencerDelay = 0
					h.ailments["first:1"] = paused
				})
				began := time.Now()
				_, err := h.gate.Admit(t.Context(), []byte("fare"), NewAttempt())
				if waited := time.Since(began); err != nil || waited > 500*time.Millisecond {
					t.Errorf("with a rider every %d ms and verdicts of %d ms, the next waits for %v (%v)", every, slow, waited, err)
				}
			})
		}
	}
}
