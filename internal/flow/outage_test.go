package flow

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAGateWhoseGatewaysAllRefuseDialsSeldom(t *testing.T) {
	s := newScript("first", "standby", "third")
	refuseFor := func(span time.Duration) (dials int) {
		for end := s.now + span; s.now < end; s.now += ms {
			s.Tick(s.now)
			for _, l := range s.Output(s.now).Dials {
				s.Closed(l, s.now)
				dials++
			}
		}
		return dials
	}
	s.Closed(s.lines[0], s.now)
	s.Closed(s.lines[1], s.now)
	s.Add(&Tap{Deadline: s.now + 400*ms}, s.now)
	if dials := refuseFor(25 * ms); dials != 3 {
		t.Errorf("it made %d dials at once, and has 3 gateways", dials)
	}
	if dials := refuseFor(375 * ms); dials == 0 || dials > 3 {
		t.Errorf("it made %d more while a rider waited", dials)
	}
	if dials := refuseFor(time.Minute); dials < 15 || dials > 30 {
		t.Errorf("it made %d in the next minute", dials)
	}
}

// N1313.
func TestALineThatIsCutOffIsPingedSoonAndThenSeldom(t *testing.T) {
	s := newScript("only")
	refuseFor := func(span time.Duration) (pings int) {
		for end := s.now + span; s.now < end; s.now += ms {
			s.Tick(s.now)
			for range s.Output(s.now).Messages {
				s.Echoed(s.lines[0], Answer{Err: protocol.Unavailable}, s.now)
				pings++
			}
		}
		return pings
	}
	s.lines[0].pingedAt = s.now
	s.Echoed(s.lines[0], Answer{Err: protocol.Unavailable}, s.now)
	if soon, later := refuseFor(time.Second), refuseFor(time.Minute); soon < 2 || later > 17 {
		t.Errorf("it is pinged %d times in the first second, and %d in the next minute", soon, later)
	}
}

// N1375.
func TestALineThatIsCutOffIsPingedEachSecondWhileSomebodyAsksAfterIt(t *testing.T) {
	s := newScript("only")
	s.lines[0].pingedAt = s.now
	s.Echoed(s.lines[0], Answer{Err: protocol.Unavailable}, s.now)
	pings := 0
	for end := s.now + time.Minute; s.now < end; s.now += 10 * ms {
		s.AskAfter()
		for range s.Output(s.now).Messages {
			s.Echoed(s.lines[0], Answer{Err: protocol.Unavailable}, s.now)
			pings++
		}
	}
	if pings < 59 || pings > 63 {
		t.Errorf("it is pinged %d times in a minute", pings)
	}
}
