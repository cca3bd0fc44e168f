package client

import (
	"testing"
	"time"
)

// Its pings pass and it is never silent, so only the count of useless ticks can move the gate.
func TestAGateLeavesAGatewayThatOnlyEverSaysTryAgain(t *testing.T) {
	var w watch
	taps := &tapBook{parked: []*tap{{}}}
	for tick := 1; tick <= uselessTicks; tick++ {
		if _, leave := w.tick(taps, time.Now()); leave != (tick == uselessTicks) {
			t.Fatalf("at tick %d of %d, leaving is %v", tick, uselessTicks, leave)
		}
	}
}

func TestAStrainMakesAGateSlowerToPing(t *testing.T) {
	now := time.Now()
	var w watch
	taps := &tapBook{sent: 1, pace: pace{strain: now}}
	for tick := 1; tick <= pingTicks<<mostPingDoublings; tick++ {
		if ping, leave := w.tick(taps, now); leave || ping != (tick == pingTicks<<mostPingDoublings) {
			t.Fatalf("at tick %d of a strain, pinging is %v and leaving is %v", tick, ping, leave)
		}
	}
}

// Or every gate would crowd back to a gateway as soon as their leaving had made it quick.
func TestAGateAsksToReturnOnlyAfterACalm(t *testing.T) {
	first := &line{hangUp: func() {}, wake: make(chan struct{}, 1)}
	standby := &line{}
	g := &Gate{lines: []*line{first, standby}, active: standby}
	g.watch.left = time.Now().Add(time.Hour) // however slow this test is, no time has passed since
	g.askToReturn(&tap{}, time.Now())
	if len(first.pings) > 0 || first.trial != nil {
		t.Fatal("it asked as soon as it had left")
	}
	g.watch.left = time.Now().Add(-time.Hour)
	g.askToReturn(&tap{}, time.Now())
	if len(first.pings) != 1 || first.trial == nil {
		t.Fatal("it did not ask after an hour")
	}
}
