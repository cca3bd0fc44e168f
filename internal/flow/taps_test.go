package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// script is a machine whose gateways say only what the test has them say.
type script struct {
	*Machine
	now     Time
	wake    Time
	sent    []Message // copies, since they were last taken
	hangUps int
}

func newScript(urls ...string) *script {
	s := &script{Machine: New(urls, 2, func() float64 { return 0.5 }), now: time.Hour}
	for _, l := range s.Output(s.now).Dials {
		s.Opened(l, ms, s.now)
	}
	s.act()
	return s
}

func (s *script) act() {
	out := s.Output(s.now)
	s.wake = out.Wake
	s.hangUps += len(out.HangUps)
	s.sent = append(s.sent, slices.DeleteFunc(out.Messages, func(m Message) bool { return m.Tap == nil })...)
}

func (s *script) wait(span time.Duration) {
	end := s.now + span
	for s.wake <= end {
		s.now = s.wake
		s.Tick(s.now)
		s.act()
	}
	s.now = end
}

func (s *script) take() (sent []Message) {
	sent, s.sent = s.sent, sent
	return sent
}

func (s *script) add(life time.Duration) *Tap {
	t := &Tap{Deadline: s.now + life}
	s.Add(t, s.now)
	s.act()
	return t
}

// offer adds patient taps, and returns all that has left.
func (s *script) offer(count int) []Message {
	for range count {
		s.add(time.Hour)
	}
	return s.take()
}

func (s *script) answer(err error, copies ...Message) {
	for _, c := range copies {
		s.Answered(c.Line, Answer{Tag: c.Tag, Err: err}, s.now)
		s.act()
	}
}

func TestShedTapsFollowSuccessesUnlessAboutToExpire(t *testing.T) {
	s := newScript("only")
	var hasty []*Tap
	for range 10 {
		hasty = append(hasty, s.add(1200*ms))
	}
	s.answer(protocol.Busy, s.take()...)
	s.wait(ms)
	s.answer(protocol.Busy, s.offer(10)...)
	s.wait(100 * ms)
	retried := s.take()
	if len(retried) != burst {
		t.Fatalf("with no success, %d were tried again", len(retried))
	}
	s.wait(800 * ms)
	s.answer(nil, retried[0])
	if next := s.take(); len(next) != 2 || slices.Contains(hasty, next[0].Tap) || slices.Contains(hasty, next[1].Tap) {
		t.Fatalf("after one success these were tried again: %+v", next)
	}
	s.wait(300 * ms)
	if busy := slices.DeleteFunc(hasty, func(t *Tap) bool { return t.Err != protocol.Busy }); len(busy) != 10-burst {
		t.Errorf("%d ended as busy", len(busy))
	}
}

func TestAGateKeepsTapsBackFromAGatewayThatIsFarBehind(t *testing.T) {
	s := newScript("only")
	sent := s.offer(8)
	s.wait(2 * stallTime)
	if more := s.offer(100); len(sent) != 8 || len(more) != 0 {
		t.Fatalf("it sent %d taps, and %d more when those were late", len(sent), len(more))
	}
	for _, want := range []int{4, 8, 16} { // half, and then twice as many for each prompt round
		s.answer(nil, sent...)
		if sent = s.take(); len(sent) != want {
			t.Fatalf("it sent %d taps, and not %d", len(sent), want)
		}
	}
}

func TestOfABacklogTheNewestAdmitsGoFirstAndCollectsKeepTheirOrder(t *testing.T) {
	var q queue
	for i := range 6 {
		q.push(&Tap{Attempt: uint64(i), Admit: i%2 == 1})
	}
	for i, want := range []uint64{1, 5, 3, 0, 2, 4} {
		if got := q.pop(Time(i) * time.Second).Attempt; got != want {
			t.Fatalf("tap %d went in place of %d", got, want)
		}
	}
}

// "Try again" promises that nothing was charged, so only a tap that never left may end in it.
func TestATapThatWasKeptBackTellsAnOutageFromAnOverload(t *testing.T) {
	for said, want := range map[protocol.Code]protocol.Code{
		protocol.Busy: protocol.Busy, protocol.InsufficientFunds: protocol.Busy,
		protocol.Unavailable: protocol.Unavailable, protocol.OutcomeUnknown: protocol.Unavailable,
		protocol.BadSignature: protocol.Unavailable, // a gateway refuses a forgery with no sequencer
	} {
		s := newScript("only")
		s.answer(said, s.offer(1)...)
		s.window.size = 1
		left := s.add(stallTime + ms)
		kept := s.add(stallTime)
		s.wait(stallTime - ms)
		s.Closed(s.lines[0], s.now)
		s.wait(2 * ms)
		if protocol.CodeOf(kept.Err) != want || protocol.CodeOf(left.Err) != protocol.OutcomeUnknown {
			t.Errorf("after %s, the tap that was kept ended with %v, and the one that left with %v", said, kept.Err, left.Err)
		}
	}
}

func TestATapThatWasShedEndsAsBusyUnlessAnOutageHasShownSince(t *testing.T) {
	type event struct {
		sentAt, answeredAt time.Duration // since the tap that was shed was added
		answer             error
	}
	const second = time.Second
	for _, c := range []struct {
		name   string
		events []event
		want   protocol.Code
	}{
		{"only an overload", []event{{second, second, protocol.Busy}}, protocol.Busy},
		{"an outage before it", []event{{-second, -second, protocol.Unavailable}}, protocol.Busy},
		{"an outage", []event{{second, second, protocol.Unavailable}}, protocol.Unavailable},
		{"a gateway that does not know", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, protocol.Busy}}, protocol.Unavailable},
		{"a verdict from before the outage", []event{{second, second, protocol.Unavailable}, {0, 2 * second, nil}}, protocol.Unavailable},
		{"a forgery", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, protocol.BadSignature}}, protocol.Unavailable},
		{"an outage that is over", []event{{second, second, protocol.Unavailable}, {2 * second, 2 * second, nil}}, protocol.Busy},
	} {
		s := newScript("only")
		shed := s.add(time.Hour)
		s.answer(protocol.Busy, s.take()...)
		for _, e := range c.events {
			s.Answered(s.lines[0], Answer{Tag: uint64(s.now + e.sentAt), Err: e.answer}, s.now+e.answeredAt)
		}
		s.Tick(shed.Deadline)
		if protocol.CodeOf(shed.Err) != c.want {
			t.Errorf("after %s, the tap ended with %v, and not %v", c.name, shed.Err, c.want)
		}
	}
}

func TestATapThatAnEarlierCopySettledIsNotSentAgain(t *testing.T) {
	s := newScript("first", "second")
	s.budget.fullAt = s.now + burst*tokenTime
	sent := s.offer(3)
	for range tokenTime / 2 / ms { // its pings pass, or the copies would need no token
		s.wait(ms)
		if s.lines[0].pinged > 0 {
			s.Echoed(s.lines[0], nil, s.now)
		}
	}
	s.answer(nil, sent[0])
	s.answer(protocol.InsufficientFunds, sent[1])
	s.answer(nil, sent[1])
	s.answer(protocol.Busy, sent[2])
	s.wait(2 * tokenTime)
	again := s.take()
	if len(again) == 0 || slices.ContainsFunc(again, func(m Message) bool { return m.Tap != sent[2].Tap }) || sent[1].Tap.Err == nil {
		t.Fatalf("these were sent again: %+v, and the refused one has %v", again, sent[1].Tap.Err)
	}
}

func TestAPromptPingOpensNoWindowToAGatewayThatIsBusy(t *testing.T) {
	for after, want := range map[time.Duration]int{0: 1, 2 * deadTime: 2} {
		s := newScript("only")
		s.add(10 * ms)
		s.answer(protocol.Busy, s.take()...)
		s.wait(after)
		s.window.size = 1
		s.offer(1)
		for s.lines[0].pinged == 0 {
			s.wait(ms)
		}
		s.Echoed(s.lines[0], nil, s.now)
		if s.window.size != want {
			t.Errorf("after %v the window is %d", after, s.window.size)
		}
	}
}

// When one gateway of two has died, the other is slow, and would not survive a handshake from every gate.
func TestAGateWithNowhereElseToGoIsSlowToHangUp(t *testing.T) {
	for _, s := range []*script{newScript("first", "standby"), newScript("only")} {
		s.offer(1)
		s.wait(3 * time.Second)
		early := s.hangUps
		s.wait(10 * time.Second)
		if early > 0 || s.hangUps == 0 {
			t.Errorf("with %d lines it hung up %d times in 3 s, and %d in 13", len(s.lines), early, s.hangUps)
		}
	}
}

// A gateway that is restarted may leave idle lines that still look open.
func TestAGateThatFindsItsStandbyDeadDialsItAgainAndUsesIt(t *testing.T) {
	s := newScript("silent", "restarted")
	standby := s.lines[1]
	s.offer(1)
	s.wait(30 * ms)
	s.Closed(standby, s.now)
	s.act()
	s.wait(70 * ms)
	if standby.state != dialling {
		t.Fatal("it is in no hurry to dial")
	}
	s.take()
	s.Opened(standby, ms, s.now)
	s.act()
	if sent := s.take(); len(sent) != 1 || sent[0].Line != standby {
		t.Errorf("it sent %+v", sent)
	}
}

// fly sends three taps together, and has them confirmed after a while.
func (s *script) fly(took time.Duration, lookedUp, pingsPass bool) {
	s.wait(300 * ms)
	for range 3 {
		s.Add(&Tap{Deadline: Never}, s.now)
	}
	s.act()
	for range took / ms {
		s.wait(ms)
		if pingsPass && s.lines[0].pinged > 0 {
			s.Echoed(s.lines[0], nil, s.now)
		}
	}
	for _, c := range s.take() {
		s.Answered(c.Line, Answer{Tag: c.Tag, LookedUp: lookedUp}, s.now)
	}
	s.act()
}

func TestOnlyAStrainMakesTapsWaitForEachOther(t *testing.T) {
	const quick, slow = ms, 2 * slowBy
	for name, c := range map[string]struct {
		flights                      []time.Duration
		roundTrip                    time.Duration
		lookedUp, pingsPass, gathers bool
	}{
		"a failover":             {flights: []Time{quick, slow}},
		"a gate that is far":     {flights: []Time{slow, slow, slow}, roundTrip: slow},
		"packets that are lost":  {flights: []Time{quick, slow, quick, slow}, gathers: true},
		"waits for a follower":   {flights: []Time{quick, slow, quick, slow}, lookedUp: true},
		"a slow sequencer":       {flights: []Time{quick, slow, quick, slow}, pingsPass: true},
		"a way that grew longer": {flights: append([]Time{quick}, slices.Repeat([]Time{slow}, 30)...)},
		"a strain that is over":  {flights: append([]Time{slow, slow}, slices.Repeat([]Time{quick}, 7)...)},
	} {
		s := newScript("only")
		s.lines[0].roundTrip.smoothed = c.roundTrip
		for _, took := range c.flights {
			s.fly(took, c.lookedUp, c.pingsPass)
		}
		s.wait(300 * ms)
		first := s.offer(1)
		s.wait(ms)
		if second := s.offer(1); len(first) != 1 || (len(second) == 0) != c.gathers {
			t.Errorf("after %s, %d and then %d taps left", name, len(first), len(second))
		}
	}
}

func TestGatheredTapsLeaveInTime(t *testing.T) {
	for life, want := range map[time.Duration]time.Duration{time.Hour: mostSlack - ms, 300 * ms: 120 * ms} {
		s := newScript("only")
		s.strain.until = Never
		s.answer(nil, s.offer(1)...)
		s.wait(ms)
		s.add(time.Hour)
		s.add(life)
		s.wait(want - 1)
		early := s.take()
		s.wait(1)
		if sent := s.take(); len(early) != 0 || len(sent) != 2 {
			t.Errorf("with %v to live, %d taps left early and %d after %v", life, len(early), len(sent), want)
		}
	}
}

// N567. A real timer is always a little late.
func TestATapThatComesBeforeALateTimerPutsOffNoOther(t *testing.T) {
	s := newScript("only")
	s.strain.until = Never
	s.answer(nil, s.offer(1)...)
	s.wait(ms)
	s.add(time.Hour)
	s.now = s.wake + ms
	if sent, next := s.offer(1), s.offer(1); len(sent) != 2 || len(next) != 0 {
		t.Errorf("%d taps left once their time had passed, and %d straight after", len(sent), len(next))
	}
}

func TestAStrainMakesAGateSlowerToPing(t *testing.T) {
	s := newScript("only")
	s.strain.until = s.now + strainTime
	began := s.now
	s.offer(1)
	s.wait(strainTime)
	if after := s.lines[0].pinged - began; after != answerTime {
		t.Errorf("it pinged after %v", after)
	}
}

// Or every gate would crowd back to a gateway as soon as their leaving had made it quick.
func TestAGateAsksToReturnOnlyOnceItsBudgetIsFull(t *testing.T) {
	s := newScript("first", "standby")
	s.lines[0].suspect(s.now)
	s.budget.fullAt = s.now + 3*tokenTime
	for _, want := range []int{0, 1} {
		s.wait(2 * tokenTime)
		s.answer(nil, s.offer(1)...)
		if trials := s.take(); len(trials) != want {
			t.Fatalf("it sent %+v", trials)
		}
	}
}

func TestAGatewayThatShedsInGoodTimeIsSentEveryNewTapAndNoCopy(t *testing.T) {
	s := newScript("first", "second")
	s.add(10 * ms)
	s.answer(protocol.Busy, s.take()...)
	for round := range 20 {
		taps := []*Tap{s.add(300 * ms), s.add(300 * ms)}
		s.wait(250 * ms)
		sent := s.take()
		s.answer(protocol.Busy, sent...)
		if len(sent) != len(taps) || taps[0].inDoubt() || taps[1].inDoubt() {
			t.Fatalf("in round %d it sent %+v", round, sent)
		}
	}
}

func TestAGatewayThatShedsTooLateIsSentHalfAsMany(t *testing.T) {
	s := newScript("only")
	sent := s.offer(8)
	s.wait(400 * ms)
	s.answer(protocol.Busy, sent[0])
	s.answer(protocol.BadSignature, sent[1:]...) // which says nothing of its load
	if more := s.offer(100); len(more) != 4 {
		t.Fatalf("it sent %d taps", len(more))
	}
}

func TestTheSlowVerdictsOfAnOverloadAreNoStrain(t *testing.T) {
	for busyAt, want := range map[int]int{-1: 1, 0: 2, 2: 2} { // after so many slow verdicts, or never
		s := newScript("only")
		for round := range 3 {
			if round == busyAt {
				s.add(250 * ms)
				s.answer(protocol.Busy, s.take()...)
			}
			if round < 2 {
				s.wait(20 * ms)
				sent := s.offer(1)
				s.wait(200 * ms)
				s.answer(nil, sent...)
			}
		}
		sent := s.offer(1)
		s.wait(ms)
		if sent = append(sent, s.offer(1)...); len(sent) != want {
			t.Errorf("with a busy at %d, %d of two taps left at once", busyAt, len(sent))
		}
	}
}

// N631. The verdict that shows which gateway is alive comes just before this tap is late, and the gate has no other.
func TestATapOnASilentLineFollowsAVerdictThatCameBeforeItWasLate(t *testing.T) {
	s := newScript("alive", "dead")
	first := s.offer(1)
	s.wait(30 * ms)
	s.take()
	s.budget.fullAt = s.now + 2*burst*tokenTime
	s.lines[0].suspect(s.now)
	second := s.offer(1)
	if len(second) != 1 || second[0].Line.URL != "dead" {
		t.Fatalf("after a fault on the first it sent %+v", second)
	}
	s.lines[1].quietSince = s.now // as a ping would have it
	s.wait(4 * ms)
	s.answer(nil, first...)
	s.wait(50 * ms)
	if again := s.take(); len(again) != 1 || again[0].Tap != second[0].Tap || again[0].Line.URL != "alive" {
		t.Fatalf("once it was late the gate sent %+v", again)
	}
}
