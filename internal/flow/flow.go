// Package flow decides when a gate sends each tap, and to which gateway. It is pure: events and the
// time go in, and an [Output] says what to do. journal/decisions/146 argues the design.
//
// A tap goes to the first gateway in the gate's order that is doing nearly as well as any. If the answer is late by that
// gateway's own round trip, a copy goes to the next. A line that is silent is pinged, and when no line
// is any use another gateway is dialled. Copies and pings draw on one budget.
package flow

import (
	"math"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/indexed"
)

// Time counts from any moment before the machine was made, so it is above 0. It never goes back.
type Time = time.Duration

// Never is later than any other time.
const Never Time = math.MaxInt64

// Message is a copy of a tap, or a ping, that is to be written to a line.
type Message struct {
	Line *Line
	Tap  *Tap // nil for a ping
	Tag  uint64
	List bool // the ping asks for the list of gateways
}

// Output is what the caller is to do, in the order of its fields.
type Output struct {
	HangUps  []*Line // the machine must hear no more of these connections
	Dials    []*Line // each ends in Opened or Closed
	Messages []Message
	Ended    []*Tap
	Wake     Time // when Tick is due
}

// Machine is one gate. After each event, or several, the caller takes its [Machine.Output].
type Machine struct {
	random func() float64 // from 0 to 1
	out    Output

	lines  []*Line // one for each gateway, the most preferred first
	inUse  *Line   // the last to be sent a tap's first copy
	keep   int     // how many stay open while all is well
	opened Time    // when a line last opened, or 0

	timers    indexed.Heap[*Tap] // every pending tap
	lastTag   uint64
	fresh     queue // waits for room in the window
	again     queue // waits for the budget
	overtaken queue // waits for nothing: another line has shown that a copy will do
	early     queue // waits for a full budget: only time mends too_early, and a stranded fare may need the rest
	window    window
	budget    budget
	strain    strain

	workingUntil Time // a verdict or a "busy" shows until then that the operator is in service
	outage       Time // when a gateway last said "unavailable"; 0 once a later tap has a verdict
}

// New returns a machine that prefers the gateways in the order given, and keeps lines to so many of them.
func New(urls []string, keep int, random func() float64) *Machine {
	m := &Machine{random: random, keep: keep, window: window{size: MaxPending}}
	for i, url := range urls {
		m.lines = append(m.lines, &Line{Gateway: Gateway{URL: url}, place: float64(i) / float64(len(urls))})
	}
	return m
}

// Tick ends the taps whose time is up, and finds those whose answer is late.
func (m *Machine) Tick(now Time) {
	for len(m.timers) > 0 && m.timers[0].wake <= now {
		m.overdue(m.timers[0], now)
	}
}

// Stop ends every tap.
func (m *Machine) Stop(now Time) {
	for len(m.timers) > 0 {
		m.end(m.timers[0], m.whyUnsettled(m.timers[0], now))
	}
}

// Output decides what is to be done now.
func (m *Machine) Output(now Time) Output {
	m.out.Wake = Never
	m.tendLines(now)
	m.dispatch(now)
	for _, l := range m.lines {
		m.probe(l, now)
	}
	m.search(now)
	if len(m.timers) > 0 {
		m.out.Wake = min(m.out.Wake, m.timers[0].wake)
	}
	out := m.out
	m.out = Output{}
	return out
}

// due reports whether a time has come. If not, the machine will be woken then.
func (m *Machine) due(at, now Time) bool {
	if at > now {
		m.out.Wake = min(m.out.Wake, at)
	}
	return at <= now
}

// setTimer has t wait for a time, and in no queue.
func (m *Machine) setTimer(t *Tap, at Time) {
	t.unqueue()
	t.wake = min(at, t.Deadline)
	m.timers.Fix(t)
}

// jitter returns between half of a pause and all of it, so that thousands of gates do not act at one instant.
func (m *Machine) jitter(pause time.Duration) time.Duration {
	return time.Duration(float64(pause) * (1 + m.random()) / 2)
}

// doubled returns first, doubled so many times, or longest if that is less.
func doubled(first time.Duration, times int, longest time.Duration) time.Duration {
	return min(first<<min(times, 16), longest)
}
