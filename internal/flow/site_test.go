package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// lead puts the sequencer's leader at a site, 15 ms from the others.
func (w *world) lead(site string) {
	for _, g := range w.gateways {
		w.toLeader[g.URL] = 35 * ms
		if g.Site == site {
			w.toLeader[g.URL] = 19 * ms
		}
	}
}

// N860. The national rush hour at a twentieth of its gates. Two gateways are beside the leader, and the others take twice as long.
func TestALostSiteAddsLittleAtTheSitesThatAreLeft(t *testing.T) {
	const election, every, patience = 240 * ms, 180 * ms, 30 * time.Second
	w := newWorld(t, 1, "a", "b", "c", "a", "b", "c")
	w.lead("a")
	w.jitter = ms
	w.addGates(900, 6, 2)
	w.ride(3*time.Second, every, patience, nil)
	w.takeTraffic()

	w.afflict(dark, 0, 3)
	w.lead("b")
	w.stalledUntil = w.now + election
	fares := w.ride(400*ms, every, patience, nil)
	sent := w.takeTraffic()
	w.run(time.Second)
	added := sent.copies - sent.lostCopies + sent.pings - sent.lostPings - len(fares)
	longest := slices.Max(waits(fares))
	t.Logf("for %d taps the gates sent %+v", len(fares), sent)
	if added > len(fares)/2 || sent.dials > 0 || longest > election+50*ms {
		t.Errorf("the sites that are left got %d more messages, and the longest wait is %v", added, longest)
	}
}

// N861.
func TestATapThatWasShedFollowsThePromptVerdictOnAnother(t *testing.T) {
	s := newScript("only")
	s.budgetFullAt = s.now + 2*burst*answerTime
	s.hedgesFullAt = Never / 2
	shed := s.offer(1)
	s.answer(protocol.Busy, shed...)
	s.wait(100 * ms)
	s.answer(nil, s.offer(1)...)
	if again := s.take(); len(again) != 1 || again[0].Tap != shed[0].Tap {
		t.Errorf("it sent %+v", again)
	}
}

// N861. The gate has no token and no other tap, and its only other line has been at fault.
func TestATapLeavesALostLineWithoutAToken(t *testing.T) {
	s := newScript("dead", "ill")
	s.lines[1].suspect(s.now)
	s.budgetFullAt = s.now + (burst+1)*answerTime
	s.hedgesFullAt = Never / 2
	s.offer(1)
	s.wait(120 * ms)
	if again := s.take(); len(again) != 1 {
		t.Errorf("it sent %+v", again)
	}
}

// N861. The gateway's last verdict was on its way when it died.
func TestATapLeavesASilentLineThatHasGivenAVerdictSince(t *testing.T) {
	s := newScript("dead", "standby")
	s.budgetFullAt = s.now + 2*burst*answerTime
	s.hedgesFullAt = Never / 2
	sent := s.offer(2)
	s.wait(ms)
	s.answer(nil, sent[0])
	s.offer(1)
	s.wait(30 * ms)
	s.lines[0].suspect(s.now)
	again := s.offer(1)
	s.answer(nil, again...)
	if again = append(again, s.take()...); !slices.ContainsFunc(again, func(m Message) bool { return m.Tap == sent[1].Tap }) {
		t.Errorf("it sent %+v", again)
	}
}

// N940. One tap is slow wherever it is sent, as when a follower must be asked, and its gateway dies just after a ping.
func TestTrustInAGatewayEndsWithinARidersWait(t *testing.T) {
	wantTrustToEnd(t, 0)
	wantTrustToEnd(t, (burst+1)*answerTime)
}

func wantTrustToEnd(t *testing.T, debt time.Duration) {
	s := newScript("dead", "standby")
	s.offer(1)
	echo := func(l *Line) (pinged bool) {
		pinged = l.isPinged
		if pinged {
			s.Echoed(l, Answer{}, s.now)
			s.act()
		}
		return pinged
	}
	for pings := 0; pings < 5; s.wait(ms) {
		echo(s.lines[1])
		if echo(s.lines[0]) {
			pings++
		}
	}
	s.budgetFullAt += debt
	fare := s.add(time.Hour)
	for range 300 {
		s.wait(ms)
		echo(s.lines[1])
	}
	if !slices.ContainsFunc(s.take(), func(m Message) bool { return m.Tap == fare && m.Line == s.lines[1] }) {
		t.Errorf("with its budget %v in debt, it has not sent the fare to the standby", debt)
	}
}

// A gate may have a spare line at its first gateway's site, which is quicker than its standby.
func TestACopyGoesToAnotherSite(t *testing.T) {
	s := newScript("first", "standby", "spare")
	s.Opened(s.lines[2], ms, s.now)
	for i, site := range []string{"a", "b", "a"} {
		s.lines[i].Site = site
	}
	s.lines[1].roundTrip.smoothed = slowBy
	s.offer(1)
	s.wait(30 * ms)
	if again := s.take(); len(again) != 1 || again[0].Line.URL != "standby" {
		t.Errorf("it sent %+v", again)
	}
}

// An election has lengthened the first line's timeout. The standby died in it, and so has had no slow answer.
func TestAGateDoesNotTurnToAStandbyThatOwesItAnAnswer(t *testing.T) {
	s := newScript("alive", "dead")
	first := s.offer(1)
	s.wait(40 * ms)
	s.answer(nil, first...)
	s.wait(40 * ms)
	s.take()
	s.lines[0].roundTrip.smoothed = slowBy
	if sent := s.offer(1); len(sent) != 1 || sent[0].Line.URL != "alive" {
		t.Errorf("it sent %+v", sent)
	}
}

// N1001. An election has used up the budget, so the dead gateway has not been pinged. The other then has no verdict for one tap.
func TestAGateDoesNotReturnToAGatewayThatHasNotAnsweredSinceItFailed(t *testing.T) {
	s := newScript("dead", "standby")
	s.offer(1)
	s.wait(30 * ms)
	s.answer(nil, s.take()...)
	s.budgetFullAt = s.now + 2*burst*answerTime
	s.hedgesFullAt = Never / 2
	s.wait(300 * ms)
	s.answer(protocol.OutcomeUnknown, s.offer(1)...)
	if sent := s.offer(1); len(sent) != 1 || sent[0].Line != s.lines[1] {
		t.Errorf("it sent %+v", sent)
	}
}

// N1001. The standby has no verdict for a tap, whose first copy is with a dead gateway.
func TestATapWithNoVerdictDoesNotHoldTheWindowFromADeadGateway(t *testing.T) {
	s := newScript("dead", "standby")
	s.offer(1)
	s.wait(30 * ms)
	s.answer(protocol.OutcomeUnknown, s.take()...)
	s.budgetFullAt = s.now + 2*burst*answerTime
	s.hedgesFullAt = Never / 2
	for range 700 {
		s.wait(ms)
		if s.lines[1].isPinged {
			s.Echoed(s.lines[1], Answer{}, s.now)
		}
	}
	s.take()
	if sent := s.offer(1); len(sent) != 1 || sent[0].Line != s.lines[1] {
		t.Errorf("it sent %+v", sent)
	}
}
