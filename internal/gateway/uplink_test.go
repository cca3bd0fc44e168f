package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

func TestTapsOfAGateThatHungUpGoNoFurther(t *testing.T) {
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	leader := &link{}
	u := &uplink{leader: leader, sent: map[uint64][]*tap{}}
	var request kestrelv1.OrderRequest

	u.send([]*tap{{caller: caller{ctx: gone}}})
	if u.nextGroup(leader, &request) || u.held.Load() != 0 {
		t.Fatalf("%d bytes were sent, and %d taps are held", len(request.Requests), u.held.Load())
	}
	u.send([]*tap{{caller: caller{ctx: gone}}, {caller: caller{ctx: t.Context()}}})
	if !u.nextGroup(leader, &request) || len(request.Requests) != ordering.TapSize || u.held.Load() != 1 {
		t.Fatalf("%d bytes were sent, and %d taps are held", len(request.Requests), u.held.Load())
	}
}

func TestAGatewayThatHearsButIsNotHeardFailsPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &link{}
		u := &uplink{links: []*link{leader}, sent: map[uint64][]*tap{}}
		healthAfter := func(wait, unheard time.Duration) error {
			time.Sleep(wait)
			u.heard(leader, &kestrelv1.OrderResponse{Term: 1, Accepting: true, UnheardMs: uint64(unheard.Milliseconds())})
			return u.health()
		}
		if err := healthAfter(0, pulseInterval); err != nil {
			t.Fatal(err)
		}
		if healthAfter(2*unreachableTime, 2*unreachableTime) == nil {
			t.Fatal("it calls itself well")
		}
		if err := healthAfter(unreachableTime, 0); err != nil {
			t.Fatal(err)
		}
	})
}

func TestALinkRestsOnlyAsLongAsItHelps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			taps          int
			asked, rested time.Duration
		}{
			{1, groupInterval, 0},
			{1, 2 * time.Millisecond, 2 * time.Millisecond},
			{maxGroupSize, 2 * time.Millisecond, 0},
			{1, time.Hour, pulseInterval},
		} {
			l := &link{}
			start := time.Now()
			l.restUs.Store(uint64(c.asked.Microseconds()))
			l.rest(c.taps)
			if time.Since(start) != c.rested {
				t.Errorf("asked for %v after %d taps, it rested %v", c.asked, c.taps, time.Since(start))
			}
		}
	})
}
