//go:build linux

package main

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/hosts"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These cases are of the gates' side: too many taps, a bad link, and every gate dialling at once.

// soon is by when a rider who cannot be served should hear so.
const soon = 50 * time.Millisecond

func (s *script) gateLinks() []string {
	var gateways []string
	for _, n := range s.group(deploy.Gateway) {
		gateways = append(gateways, n.Address)
	}
	gates := []string{hosts.Own}
	return []string{hosts.From(gates, gateways), hosts.From(gateways, gates)}
}

// addShare adds the percentage of some of the measured taps that are of a kind.
func (s *script) addShare(name string, kind, among func(tap) bool) {
	s.addFigure(name, func() float64 {
		return 100 * s.count(func(t tap) bool { return among(t) && kind(t) }) / max(s.count(among), 1)
	})
}

func (s *script) count(matches func(tap) bool) (count float64) {
	for _, t := range s.between(s.from, s.to) {
		if matches(t) {
			count++
		}
	}
	return count
}

func anyTap(tap) bool         { return true }
func isServed(t tap) bool     { return t.wait <= tooLong }
func isUnserved(t tap) bool   { return !isServed(t) }
func isLateCharge(t tap) bool { return t.isCharged && t.failure != "" }

func lossyGates(percent int) func(*script) {
	return func(s *script) {
		lasting(s, func() func() { return s.cut(sometimes(s.gateLinks(), percent)...) })
		s.addShare("over500%", isUnserved, anyTap)
	}
}

func gap(s *script) {
	const from, length = 5 * second, 3 * second
	s.measure(from-inFlight, from+length)
	s.addShare("charged%", isLateCharge, anyTap)
	s.addFigure("slow_for", func() float64 { return s.unservedFor(from+length, s.end).Seconds() })
	s.at(from)
	s.event("gap")
	heal := s.cut(s.gateLinks()...)
	s.at(from + length)
	heal()
	s.event("back")
}

func storm(s *script) {
	const at = 5 * second
	gateways := s.group(deploy.Gateway)
	s.measure(at-inFlight, s.end)
	s.at(at)
	s.event("kill all")
	for _, n := range gateways {
		n.stop(syscall.SIGKILL)
	}
	await.Sleep(s.ctx, second)
	s.event("start all")
	started := s.stage.Now()
	s.addFigure("slow_for", func() float64 { return s.unservedFor(started, s.end).Seconds() })
	s.check(s.start(gateways...))
	for after := 5 * second; started+after < s.end; after *= 2 {
		s.at(started + after)
		var lines float64
		for _, n := range gateways {
			lines += s.metric(n, "kestrel_gateway_streams")
		}
		s.note("after %v the gateways hold %.0f lines", after, lines)
	}
}

func ramp(o *options) (steps []step) {
	for _, part := range []float64{0.25, 0.5, 0.75, 1, 1.25, 1.5, 2} {
		steps = append(steps, step{duration: 6 * second, rate: part * o.capacity})
	}
	return append(steps, step{duration: 10 * second, rate: 1000})
}

// surge has a calm of ten seconds after it, and fills the rest of the duration.
func surge(o *options) []step {
	const before, after = 5 * second, 10 * second
	during := max(cmp.Or(o.traffic.Duration, 30*second)-before-after, second)
	return []step{{duration: before, rate: o.capacity / 2}, {duration: during, rate: o.times * o.capacity}, {duration: after, rate: o.capacity / 2}}
}

// flood has what -times says come as collects within a second, beside the riders.
func flood(o *options) []step {
	calm := step{duration: 5 * second, rate: o.capacity / 2}
	return []step{calm, {duration: second, rate: (o.times + 0.5) * o.capacity, collects: o.times / (o.times + 0.5)}, {duration: 30 * second, rate: calm.rate}}
}

// crowded gives each step of the load figures of its own, and asks for the status amid the second.
func crowded(s *script) {
	var at time.Duration
	for i, step := range s.steps {
		s.at(at)
		s.event("%.0f a second", step.rate)
		if i == 1 {
			s.at(at + step.duration/2)
			s.noteStatus()
		}
		at += step.duration
	}
}

// capacity is the most taps that were served in a second, over any one step of the load.
func capacity(s *script) {
	s.addFigure("capacity", func() (most float64) {
		var at time.Duration
		for _, step := range s.steps {
			f := s.figures(at, at+step.duration)
			most = max(most, math.Round(float64(f.taps-f.tooLong)/step.duration.Seconds()))
			at += step.duration
		}
		return most
	})
	crowded(s)
}

func overload(s *script) {
	from := s.steps[0].duration
	s.measure(from, from+s.steps[1].duration)
	s.addFigure("served%", func() float64 { return 100 * s.count(isServed) / (s.capacity * s.steps[1].duration.Seconds()) })
	s.addShare("busy%", func(t tap) bool { return t.failure == string(protocol.Busy) && t.took <= soon }, isUnserved)
	s.addShare("heard%", func(t tap) bool { return t.heardBusy > 0 && t.heardBusy <= soon }, isUnserved)
	s.addShare("charged%", isLateCharge, anyTap)
	s.addFigure("slow_for", func() float64 { return s.slowFor(s.to, s.end).Seconds() })
	crowded(s)
}

func backlog(s *script) {
	from := s.steps[0].duration
	s.measure(from, s.end)
	s.addFigure("drained", func() float64 {
		s.to = from // the riders that count are those who came while any collect waited
		for _, t := range s.taps {
			if t.isCollect {
				s.to = max(s.to, t.due+t.took)
			}
		}
		return (s.to - from).Seconds()
	})
	s.addShare("riders%", isServed, func(t tap) bool { return !t.isCollect })
	s.addShare("collected%", func(t tap) bool { return t.failure == "" }, func(t tap) bool { return t.isCollect })
	crowded(s)
}
