package flow

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

const ridersPatience = 400 * ms

func count[T any](all []T, matches func(T) bool) (count int) {
	for _, each := range all {
		if matches(each) {
			count++
		}
	}
	return count
}

func isChargedLate(f *fare) bool { return f.charged && f.Err != nil }

// J3. An answer can always be lost after its payment. That is all that a gap may cost.
func TestAGapChargesOnlyTheTapsThatWereOnTheirWay(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, seed, "a", "b", "c")
		w.oneWay = 40 * ms
		w.addGates(300, 3, 2)
		fares := w.ride(3*time.Second, 300*ms, ridersPatience, nil)
		began := w.now
		w.gapUntil = began + 3*time.Second
		fares = append(fares, w.ride(3*time.Second, 300*ms, ridersPatience, nil)...)
		w.ride(200*ms, 300*ms, ridersPatience, nil)
		after := w.ride(3*time.Second, 300*ms, ridersPatience, nil)
		w.run(time.Second)
		if late := count(fares, func(f *fare) bool { return isChargedLate(f) && f.added >= began }); late > 0 {
			t.Errorf("with seed %d, %d taps that came in the gap were charged after their gates had given up", seed, late)
		}
		if shut := count(after, func(f *fare) bool { return f.Err != nil }); shut > 0 {
			t.Errorf("with seed %d, %d riders were kept out after the gap", seed, shut)
		}
	}
}

func TestAnOverloadChargesFewTapsThatGetNoVerdict(t *testing.T) { overloadAndCharge(t, 40*ms) }

func TestAnOverloadOfGatewaysThatAreSlowToRefuseChargesFewTapsLate(t *testing.T) {
	knownbug.Open(t, "J3")
	overloadAndCharge(t, 200*ms)
}

// overloadAndCharge has gateways with the cores for two thirds of the taps. A refusal costs them as much as a verdict.
func overloadAndCharge(t *testing.T, shedsAfter time.Duration) {
	const gates, every = 100, 50 * ms
	for seed := range uint64(3) {
		w := newWorld(t, seed, "a", "b", "c", "a")
		w.addGates(gates, len(w.gateways), 1)
		w.starved = map[string]*host{}
		for _, gateway := range w.gateways {
			w.starved[gateway.URL] = &host{slice: 2 * ms, cost: ms / 2, shedsAfter: shedsAfter}
		}
		fares := w.ride(10*time.Second, every, ridersPatience, nil)
		w.run(time.Minute)
		served := count(fares, func(f *fare) bool { return f.Err == nil })
		told := count(fares, func(f *fare) bool { return protocol.CodeOf(f.Err) == protocol.Busy && f.ended-f.added <= 50*ms })
		late := count(fares, isChargedLate)
		t.Logf("of %d taps, %d were served, %d soon told busy, and %d charged late", len(fares), served, told, late)
		if late > len(fares)/1000 || served < len(fares)/4 {
			t.Errorf("with seed %d that is too many charged late, or too few served", seed)
		}
	}
}

func TestAPauseKeepsBackWhatItNamesAndARiderHearsOfALongOneAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		Answer
		riderWaits time.Duration
		want       protocol.Code
	}{
		"a long one":             {Answer{Pause: time.Second, RidersToo: true}, 0, protocol.Busy},
		"a short one":            {Answer{Pause: 100 * ms, RidersToo: true}, 100 * ms, ""},
		"one that spares riders": {Answer{Pause: time.Second}, 0, ""},
	} {
		s := newScript("only")
		first := s.offer(20)
		c.Err = protocol.Busy
		for _, refused := range first {
			c.Tag = refused.Tag
			s.Answered(refused.Line, c.Answer, s.now)
		}
		began := s.now
		rider := &Tap{Admit: true, Deadline: s.now + ridersPatience}
		s.Add(rider, s.now)
		s.act()
		s.wait(c.riderWaits)
		sent := s.take()
		if protocol.CodeOf(rider.Err) == protocol.Busy && c.want == "" && len(sent) == 0 || c.want == "" && sent[0].Tap != rider || c.want != "" && (len(sent) > 0 || len(s.timers) != 20) {
			t.Fatalf("after %s the rider has %v, and the gate sent %+v", name, rider.Err, sent)
		}
		if rider.BusyAt == began != c.RidersToo {
			t.Errorf("after %s the rider first heard busy at %v, and came at %v", name, rider.BusyAt, began)
		}
		s.answer(nil, sent...)
		s.wait(began + c.Pause - s.now)
		var order []*Tap
		for sent = append(sent, s.take()...); len(sent) > 0; sent = s.take() {
			if len(sent) > 1+len(order)+4 {
				t.Fatalf("after %s, %d taps left together when only %d had had verdicts", name, len(sent), len(order))
			}
			for _, m := range sent {
				if m.Tap != rider {
					order = append(order, m.Tap)
				}
			}
			s.answer(nil, sent...)
		}
		for i, refused := range first {
			if i >= len(order) || order[i] != refused.Tap {
				t.Fatalf("after %s, collect %d did not keep its place", name, i)
			}
		}
	}
}

// A gate's clock stands still while its machine is suspended, and a gateway's while that is.
func TestAClockThatJumpsMisleadsAGateForAtMostTwoAnswers(t *testing.T) {
	for _, jump := range []time.Duration{time.Minute, -time.Minute} {
		var c farClock
		c.read(time.Hour, time.Second)
		c.read(time.Hour+jump+time.Second, 2*time.Second)
		c.read(time.Hour+jump+2*time.Second, 3*time.Second)
		if at := c.at(3*time.Second, 3*time.Second); at != time.Hour+jump+2*time.Second {
			t.Errorf("after a jump of %v it reads %v", jump, at)
		}
	}
}
