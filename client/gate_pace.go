package client

import "time"

const (
	// A verdict is slow if it takes slowBy longer than the quickest, which is
	// forgotten after quickestTime in case the way to the gateway has become longer.
	slowBy       = 100 * time.Millisecond
	quickestTime = 10 * time.Second
	// A late verdict, or two slow ones within strainTime, begin a strain. It ends when none has been slow for as long.
	strainTime = 2 * time.Second
	// Under strain taps leave once in gatherTime, or as soon as they fill a packet.
	gatherTime    = 300 * time.Millisecond
	tapsPerPacket = 5
)

// pace makes a gate ask less of a network or a gateway that is struggling.
//
// Both pay by the packet, and a tap that travels alone takes three. What is lost or late is
// also sent again and pinged after, so thousands of gates can keep a link full for good that
// would otherwise have room. Taps that travel together take three packets between them.
//
// One slow verdict is no strain: it may have been a failover, which is over.
type pace struct {
	quickest time.Duration
	quick    time.Time // when that came
	slow     time.Time // when the last slow verdict came
	strain   time.Time // when the last one came that showed a strain
	flown    time.Time // when taps last left
}

func (p *pace) noteVerdict(sentAt, now time.Time) {
	took := now.Sub(sentAt)
	if took < p.quickest || now.Sub(p.quick) > quickestTime {
		p.quickest = took
		p.quick = now
	}
	if took < p.quickest+slowBy {
		return
	}
	again := sentAt.After(p.slow) && now.Sub(p.slow) < strainTime // and not held up by the same thing
	if again || took > p.quickest+lateAfter {
		p.strain = now
	}
	p.slow = now
}

func (p *pace) strained(now time.Time) bool { return now.Sub(p.strain) < strainTime }

// holds reports whether the taps that are ready, oldest first, should wait for more.
func (p *pace) holds(ready []*tap, roundTrip time.Duration, now time.Time) bool {
	due := p.flown.Add(gatherTime)
	return p.strained(now) && now.Before(due) && len(ready) < tapsPerPacket && due.Add(roundTrip).Before(ready[0].lastTry)
}
