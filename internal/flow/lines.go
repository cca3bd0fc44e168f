package flow

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

type state int

const (
	closed state = iota
	dialling
	open
)

// Line is what a gate knows of one gateway, and of its connection if it has one.
type Line struct {
	Gateway
	place   float64 // orders the lines: below 1 as they were given, and above that by lot
	learned bool    // from a gateway's list

	down     bool // the last dial failed
	closings int  // since anything was last heard from it
	// It is dialled again at redialAt if it is one to keep open, and from retryAt if taps have nowhere else to go.
	redialAt, retryAt Time

	connection
}

// connection is the part of a Line that begins afresh with each dial.
type connection struct {
	state     state
	roundTrip roundTrip
	record
	copies     copies // of pending taps
	usedAt     Time   // when it opened, or was last sent a tap
	checkAt    Time   // its first verdict after this is followed by a ping, which asks for the list of gateways
	owes       bool   // something has been written since anything was heard
	quietSince Time   // its silence counts from here
	trialTag   uint64 // of the last copy that only tried it
	pinged     Time   // when its unanswered ping was sent, or 0
}

// record is how a line has done since its last useful verdict.
type record struct {
	servedAt              Time
	firstFault, lastFault Time // answers that came too late, or were no verdict; 0 if there was none
	cutOff                bool // it failed its last ping
	cutOffAt              Time // when it failed the first of those
	isAskedAfter          bool // since it failed the last
	trustedUntil          Time // a ping has shown that it is only waiting, so until then its taps stay
}

func (l *Line) isOpen() bool { return l.state == open }

func (l *Line) suspect(now Time) {
	l.firstFault = cmp.Or(l.firstFault, now)
	l.lastFault = now
}

// stalled reports whether a line has given no verdict since a time, and that is its timeout ago.
func (l *Line) stalled(since, now Time) bool {
	return l.servedAt <= since && now-since >= l.roundTrip.timeout()
}

func (l *Line) hear(now Time) {
	l.owes = false
	l.quietSince = now
	l.closings = 0
}

// lostAt is when a line counts as no use, unless it is heard from first. A late verdict
// does not show that, for the sequencer may be failing over, which no other gateway would mend.
func (l *Line) lostAt() Time {
	switch {
	case l.state != open || l.cutOff || l.lastFault-l.firstFault >= deadTime:
		return 0
	case l.pinged > 0:
		return l.quietSince + l.roundTrip.timeout()
	}
	return Never
}

// silent reports whether a line is late with a ping. That is worse than any record, which may be old, or one rider's doing (journal/bugs/N920).
func (l *Line) silent(now Time) bool {
	return l.pinged > 0 && now >= l.quietSince+l.roundTrip.timeout()
}

// outlives reports whether l is worth trying in the place of a line that is lost.
func (l *Line) outlives(lost *Line, now Time) bool {
	return now < l.lostAt() || lost.silent(now) && l.isOpen() && !l.cutOff && !l.silent(now)
}

func (l *Line) well(now Time) bool { return now < min(cmp.Or(l.firstFault, Never), l.lostAt()) }

// failedAt is when a line last failed, or 0 if it is fit for t. One that is silent has not stopped, and nearly as bad is one whose site has
// a silent line or has t already. One that is late with an answer is failing still, and the longer the worse: if it has died, it has no new fault.
func (m *Machine) failedAt(l *Line, t *Tap, now Time) Time {
	failsWith := func(other *Line) bool {
		return (other.silent(now) || t.copies.tagOn(other) != 0) && (other == l || l.Site != "" && other.Site == l.Site)
	}
	switch {
	case l.state != open || l.silent(now):
		return Never
	case slices.ContainsFunc(m.lines, failsWith):
		return Never - 1
	case m.lateAlone(l, now):
		return now + (now - l.quietSince)
	case !l.well(now):
		return max(l.lastFault, 1)
	}
	return 0
}

// lateAlone reports whether a line owes an answer past its timeout. An election makes that so of
// the line in use, which is therefore excused while it is well, until another has been heard from.
func (m *Machine) lateAlone(l *Line, now Time) bool {
	lateAt := l.quietSince + l.roundTrip.timeout()
	heard := func(other *Line) bool {
		return other.isOpen() && !other.owes && other.pinged == 0 && other.quietSince >= lateAt
	}
	return l.owes && now >= lateAt && (l != m.inUse || !l.well(now) || slices.ContainsFunc(m.lines, heard))
}

// Choose returns the line for t's next copy, or nil. That is the first that is fit, and is not much slower than the quickest. Only distance
// excuses much, as taps would lengthen a queue (journal/decisions/288), and nothing excuses half of the time that the quickest leaves a rider.
// Failing that the others take turns: the lost only if all are.
func (m *Machine) Choose(t *Tap, now Time) (best *Line) {
	left := t.Deadline - now
	quickest := Never
	allLost := true
	for _, l := range m.lines {
		allLost = allLost && now >= l.lostAt()
		if m.failedAt(l, t, now) == 0 && l.roundTrip.smoothed <= left {
			quickest = min(quickest, l.roundTrip.timeout())
		}
	}
	spare := max(min(left, stallTime)-quickest, leastSlack)
	for _, l := range m.lines {
		switch failedAt := m.failedAt(l, t, now); {
		case l.state != open, l.roundTrip.smoothed > left, t.copies.tagOn(l) != 0, now >= l.lostAt() && !allLost:
		case failedAt == 0 && l.roundTrip.timeout()-quickest <= min(l.roundTrip.least+slowBy/2, spare/2):
			return l
		case failedAt > 0 && (best == nil || failedAt < m.failedAt(best, t, now)):
			best = l
		}
	}
	return best
}

func (l *Line) idle() bool { return !l.owes && len(l.copies) == 0 && l.pinged == 0 }

// write sends a copy. Its tag is the time, made unique, so any answer says how long it took, even if its tap has ended.
func (m *Machine) write(l *Line, t *Tap, now Time) (tag uint64) {
	if l.idle() {
		l.quietSince = now
	}
	l.owes = true
	l.usedAt = now
	m.lastTag = max(m.lastTag+1, uint64(now))
	m.out.Messages = append(m.out.Messages, Message{Line: l, Tap: t, Tag: m.lastTag})
	return m.lastTag
}

// probe pings a line that is silent, to tell a lost gateway from a slow sequencer. While a tap waits, and the line in use is not looking
// after it, it does so after two timeouts, or after one if more wait than a race will copy. One that is well is pinged again when its trust runs out.
func (m *Machine) probe(l *Line, now Time) {
	at := l.quietSince + answerTime
	switch {
	case l.state != open || l.pinged > 0:
		return
	case l.servedAt > l.checkAt:
		at = now
	case l.cutOff: // with no tap too, or the gate would not know when an outage is over
		at = l.roundTrip.sampled + min(max(l.roundTrip.sampled-l.cutOffAt, mostSlack), deadTime)
		if l.isAskedAfter {
			at = min(at, l.roundTrip.sampled+answerTime)
		}
	case l.idle():
		return
	case len(l.copies) == 0, l != m.inUse && m.inUse.well(now) && l.copies[0].tap.copies.tagOn(m.inUse) != 0:
	case l.well(now) || l.trustedUntil <= l.quietSince:
		silence := 2 * l.roundTrip.timeout() / Time(min(len(l.copies), 2))
		at = min(at, max(l.quietSince+silence, l.trustedUntil, m.budget.overdraftAt(), m.strain.until))
	}
	if !m.due(at, now) {
		return
	}
	m.out.Messages = append(m.out.Messages, Message{Line: l, List: l.Secure() && now >= l.checkAt})
	if now >= l.checkAt {
		l.checkAt = now + m.jitter(checkInterval)
	}
	l.pinged = now
	l.quietSince = now
	m.budget.spend(now)
	m.due(m.deadAt(l), now)
}

// AskAfter says that somebody is waiting for an outage to end, so each line that is cut off is pinged within answerTime of its last ping.
func (m *Machine) AskAfter(now Time) {
	for _, l := range m.lines {
		if l.cutOff {
			l.isAskedAfter = true
			m.probe(l, now)
		}
	}
}

// Echoed takes in the answer to the machine's ping. An error says that the gateway is cut off.
func (m *Machine) Echoed(l *Line, err error, now Time) {
	sentAt := l.pinged
	l.pinged = 0
	l.hear(now)
	if !l.cutOff {
		l.cutOffAt = now
	}
	l.cutOff = err != nil
	l.isAskedAfter = false
	if err == nil && now >= m.window.busyUntil {
		m.window.answered(l, sentAt, now)
	} else if protocol.CodeOf(err) == protocol.Unavailable {
		m.outage = now
	}
	waiting := err == nil && len(l.copies) > 0
	if waiting {
		l.trustedUntil = now + mostSlack
	}
	prompt := now-sentAt <= l.roundTrip.timeout()
	if !prompt || !waiting { // it has not been to the sequencer, and must not make verdicts seem late
		l.roundTrip.sample(sentAt, now)
	}
	if prompt {
		m.budget.fullAt -= tokenTime // the link and the gateway had room for it
		m.strain.roomAt = now
	}
}

// tryOthers gives the lines that are ill, or come before the one that has confirmed a tap, a chance to show that they
// are well and near. Or else a gateway that was only paused would stay idle, and another carry twice its share.
// A full gateway passes pings, so it is sent a copy of that tap: it charges nothing, and no rider waits for it.
func (m *Machine) tryOthers(confirmer *Line, t *Tap, now Time) {
	for i, l := range m.lines {
		wanted := l.state == open && (!l.well(now) || i < slices.Index(m.lines, confirmer))
		if wanted && l.idle() && now >= max(l.usedAt+answerTime, m.budget.fullAt) {
			m.budget.spend(now)
			l.trialTag = m.write(l, t, now)
		}
	}
}
