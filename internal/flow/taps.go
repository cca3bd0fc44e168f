package flow

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxPending bounds the taps that one gate holds while the operator is away.
	MaxPending = 1 << 20
	// answerTime is ample for any answer from an operator that is in service.
	answerTime = time.Second
)

var (
	errNoAnswer  = protocol.OutcomeUnknown.With("a gateway took the request and did not answer")
	errKeptBack  = protocol.Busy.With("the gateway was too far behind to be sent it")
	errNoService = protocol.Unavailable.With("no gateway that could be reached was confirming payments, so it was not sent")
	errOutage    = protocol.Unavailable.With("a gateway had no room for it, and one has been out of service since")
	errTooFar    = protocol.Unavailable.With("an answer takes longer than the tap had left, so it was not sent")
)

// Tap is a request that needs a verdict. The machine changes none of the fields that the caller gives.
type Tap struct {
	Request  []byte
	Attempt  uint64
	Admit    bool
	Deadline Time
	Done     func(protocol.Position, error) // for the caller to call

	// Position and Err are its outcome, once it has ended. Until then Err is the least certain answer so far.
	Position   protocol.Position
	Guaranteed bool // with a confirmation, as in TapResponse
	Err        error

	added    Time
	copies   copies
	room     [1]tapCopy // for those, while there is only one
	firstTag uint64     // of the copy that needed no budget; 0 if the next needs none
	retries  int
	// putOff is outcome_unknown, or a wait that is its own, if it has heard that since it was last sent. A copy that is unanswered then takes no room in the window.
	putOff protocol.Code
	// heldBack is the last answer in which a working sequencer had this tap wait, for a reason of the tap's own.
	heldBack error

	wake  Time
	index int // in the heap
	links
}

// inDoubt reports whether some copy may have taken effect, or may yet.
func (t *Tap) inDoubt() bool {
	return len(t.copies) > 0 || protocol.CodeOf(t.Err) == protocol.OutcomeUnknown
}

// withReason keeps an outcome's code, and lets [protocol.PutOffWith] see that the tap was held back, whatever became of its later copies.
func (t *Tap) withReason(outcome error) error {
	if t.heldBack == nil || protocol.PutOffWith(outcome) != "" {
		return outcome
	}
	return fmt.Errorf("%w: an earlier copy was told %w", protocol.CodeOf(outcome), t.heldBack)
}

func (t *Tap) flying() bool { return len(t.copies) > 0 && t.putOff == "" }

// Add takes in a tap, unless MaxPending have not ended yet.
func (m *Machine) Add(t *Tap, now Time) bool {
	if len(m.timers) >= MaxPending {
		return false
	}
	t.added = now
	t.wake = t.Deadline
	t.copies = t.room[:0]
	m.timers.Add(t)
	m.fresh.push(t)
	m.strain.hold(t, now)
	return true
}

// overdue ends a tap whose time is up, and decides whether any other is to be sent again.
func (m *Machine) overdue(t *Tap, now Time) {
	if now >= t.Deadline {
		t.blame(uint64(now), now)
		m.end(t, t.withReason(m.whyUnsettled(t, now)))
		return
	}
	var trustedUntil Time
	for _, c := range t.copies {
		trustedUntil = max(trustedUntil, c.line.trustedUntil)
	}
	m.setTimer(t, Never)
	switch {
	case t.firstTag == 0:
		m.fresh.push(t)
	case t.putOff == protocol.TooEarly:
		m.early.push(t)
	case now < trustedUntil:
		m.setTimer(t, trustedUntil)
	case slices.ContainsFunc(m.lines, func(l *Line) bool { return l.overtook(t, now) }):
		m.overtaken.push(t)
	case len(t.copies) > 0 && (now < m.budget.tokenAt() || m.racing(t, now)):
		m.lookAgain(t, now)
	default:
		m.again.push(t)
	}
}

// racing reports whether two lines have lately been sent taps, and t is on one that is well. The first
// verdict will show which is better. In an election neither is, and more copies would only swell the backlog.
func (m *Machine) racing(t *Tap, now Time) bool {
	lines := 0
	entered := false
	for _, l := range m.lines {
		if len(l.copies) > 0 && now < l.usedAt+mostSlack {
			lines++
		}
		entered = entered || l.well(now) && t.copies.tagOn(l) != 0
	}
	return entered && lines > 1
}

// blame suspects the lines that are late with a copy from before a tag, once a later copy has won or the rider has left.
// Until then lateness is no fault: in an election every line is late, and a gate that left its own might turn to a dead one.
// Nor do all backlogs drain at one instant, so a line that is trusted has a last timeout in which to give a verdict.
func (t *Tap) blame(before uint64, now Time) {
	for _, c := range t.copies {
		if l := c.line; c.tag < before && l.stalled(Time(c.tag), now) {
			l.trustedUntil = min(l.trustedUntil, now+l.roundTrip.timeout())
			l.suspect(max(l.trustedUntil, now))
			l.owes = true
		}
	}
}

// overtook reports whether each line that has t is late, and either lost while l is not, or silent while l has served.
func (l *Line) overtook(t *Tap, now Time) bool {
	for _, c := range t.copies {
		other := c.line
		lost := now >= other.lostAt()
		outdone := lost && l.outlives(other, now) || (lost || other.owes) && l.servedAt > Time(c.tag)
		if !outdone || !other.stalled(max(Time(c.tag), other.servedAt), now) {
			return false
		}
	}
	return len(t.copies) > 0
}

// served takes in that a line has opened or given a verdict, which may overtake the taps sent elsewhere since it last did.
func (m *Machine) served(l *Line, now Time) {
	last := l.servedAt
	l.record = record{servedAt: now}
	for _, other := range m.lines {
		if other.usedAt < last || !other.stalled(other.servedAt, now) {
			continue
		}
		for _, c := range other.copies {
			if t := c.tap; l.overtook(t, now) && now < t.Deadline {
				m.overdue(t, now)
			}
		}
	}
}

// lookAgain is for a late tap that cannot be copied now. Soon its line may be lost, or another open.
func (m *Machine) lookAgain(t *Tap, now Time) { m.setTimer(t, now+max(leastSlack, (now-t.added)/8)) }

// postpone has a tap tried again after a pause, which grows.
func (m *Machine) postpone(t *Tap, now Time) {
	m.setTimer(t, now+m.jitter(doubled(leastSlack, t.retries, stallTime)))
	t.retries++
}

// dispatch sends as many of the waiting taps as the window and the budget allow.
func (m *Machine) dispatch(now Time) {
	if !slices.ContainsFunc(m.lines, (*Line).isOpen) {
		return
	}
	m.strain.dispatchedAt = now
	for m.overtaken.len() > 0 {
		m.send(m.overtaken.pop(now), now)
	}
	for m.fresh.len() > 0 && m.due(m.strain.leaveAt, now) && !m.window.full(now) {
		m.send(m.fresh.pop(now), now)
	}
	m.resend(&m.again, burst-1, now)
	m.resend(&m.early, 0, now)
	m.budget.passes = 0
}

// resend sends the taps of a queue while there are passes, or the budget is at most so many tokens short.
func (m *Machine) resend(q *queue, short int, now Time) {
	for q.len() > 0 && (m.budget.passes > 0 || m.due(m.budget.fullAt-Time(short)*tokenTime, now)) {
		if sent := m.send(q.pop(now), now); sent && m.budget.passes > 0 {
			m.budget.passes--
		} else if sent {
			m.budget.spend(now)
		}
	}
}

// send sends a copy of t, if there is time for it and a line to take it.
func (m *Machine) send(t *Tap, now Time) bool {
	// In the last third of its time, a tap that has waited would take the place of
	// one that can still be answered, and turn a sure "try again" into "unknown".
	// So would a further copy in an overload, with less time left than a gateway takes to shed it.
	left := t.Deadline - now
	shedding := min(max(m.window.busyUntil-now, 0), stallTime/2)
	if !t.inDoubt() && left < min(answerTime, (t.Deadline-t.added)/3) || t.firstTag != 0 && left < shedding {
		return false
	}
	l := m.Choose(t, now)
	if l == nil && len(t.copies) > 0 {
		m.lookAgain(t, now)
		return false
	} else if l == nil {
		t.Err = protocol.LessCertain(t.Err, m.whyTooSlow(now)) // its rider would be charged, and not let through
		// One that has spent its time on a first copy says nothing of the other lines.
		if t.firstTag == 0 {
			for _, other := range m.lines {
				other.owes = true  // only a ping would show that the way has become shorter
				other.suspect(now) // and if it has not, the gate will look for a nearer one
			}
		}
		m.postpone(t, now)
		return false
	}
	if m.window.flying == 0 {
		m.window.shrinkAt = max(m.window.shrinkAt, now+l.roundTrip.smoothed+stallTime)
	}
	if !t.flying() {
		m.window.flying++
	}
	t.putOff = ""
	tag := m.write(l, t, now)
	if t.firstTag == 0 {
		t.firstTag = tag
		m.inUse = l
	}
	sent := tapCopy{tap: t, line: l, tag: tag}
	t.copies = append(t.copies, sent)
	l.copies = append(l.copies, sent)
	m.setTimer(t, Time(tag)+l.roundTrip.timeout())
	return true
}

// whyTooSlow says why no line would answer in time. A round trip includes the gateway's queue, so in an overload it is no distance.
func (m *Machine) whyTooSlow(now Time) error {
	if now < min(m.window.busyUntil, m.workingUntil) && m.outage == 0 {
		return errKeptBack
	}
	return errTooFar
}

// dropCopy stops waiting for the answer to t's copy on a line.
func (m *Machine) dropCopy(t *Tap, l *Line) {
	tag := t.copies.tagOn(l)
	l.copies = l.copies.without(tag)
	t.copies = t.copies.without(tag)
	if len(t.copies) == 0 && t.putOff == "" {
		m.window.flying--
	}
}

// Answer is a gateway's answer to a copy of a tap, as in TapResponse.
type Answer struct {
	Tag        uint64
	Position   protocol.Position
	Guaranteed bool
	Err        error
	LookedUp   bool
	Interim    bool
}

// Answered takes in an answer. The sequencer answers all the copies of an attempt alike, so the first verdict will do.
func (m *Machine) Answered(l *Line, a Answer, now Time) {
	l.hear(now)
	m.judge(l, a, now)
	t := l.copies.tapWith(a.Tag)
	if t != nil && protocol.PutOffWith(a.Err) != "" {
		t.heldBack = a.Err
	}
	if t == nil || a.Interim {
		return
	}
	m.dropCopy(t, l)
	code := protocol.CodeOf(a.Err)
	if waitsAlone(a.Err) || code == protocol.OutcomeUnknown {
		if t.flying() {
			m.window.flying--
		}
		t.putOff = code
	}
	switch {
	case a.Err != nil && code.Class() != protocol.Refused:
		t.Err = protocol.LessCertain(t.Err, a.Err)
	case code == protocol.WrongChain && t.inDoubt():
		// It may be this gateway that is on the wrong chain, and the other copy be executed.
	default:
		t.Position = a.Position
		t.Guaranteed = a.Guaranteed
		m.end(t, a.Err)
		m.budget.passes++ // there is room again for a tap that was shed
		if a.Tag > t.firstTag {
			m.budget.passes++ // so a backlog drains ever faster, while copies succeed
		}
		if a.Err == nil {
			m.tryOthers(l, t, now)
		}
		return
	}
	if len(t.copies) > 0 && t.firstTag != 0 { // if that copy's line is lost, no budget holds back the next, so only the pause does (journal/bugs/Q2)
		t.retries++
	}
	m.postpone(t, now)
}

// waitsAlone picks the tap's own faults, which the sequencer has judged as promptly as any verdict (journal/bugs/N820).
func waitsAlone(err error) bool { return protocol.PutOffWith(err).Class() == protocol.TryAgain }

// judge takes in what an answer says of its line, and of the operator.
func (m *Machine) judge(l *Line, a Answer, now Time) {
	sentAt := Time(min(a.Tag, uint64(now)))
	if protocol.IsPutOff(a.Err) { // another gateway may do better, but no rider's tickets must add up to a lost line
		m.served(l, now)
	}
	if a.Interim {
		return
	}
	if waitsAlone(a.Err) {
		m.window.answered(l, sentAt, now)
		m.served(l, now)
		return
	}
	switch protocol.CodeOf(a.Err) {
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind,
		protocol.BadSignature, protocol.NoPayerProof, protocol.BadPayerProof:
		return // a gateway says these by itself, in an outage too
	case protocol.Busy:
		m.window.busyUntil = now + deadTime
		if a.Tag != l.trialTag { // a gateway that is only being tried may stay full for good, while another serves
			m.window.refused(l, sentAt, now)
		}
		m.strain = strain{} // that is why verdicts are slow, and not the link
		m.workingUntil = now + answerTime
	case protocol.Unavailable:
		m.outage = now
	}
	if a.Err != nil && protocol.CodeOf(a.Err).Class() != protocol.Refused {
		l.suspect(now)
		return
	}
	m.workingUntil = now + answerTime
	if sentAt > m.outage {
		m.outage = 0
	}
	m.window.answered(l, sentAt, now)
	t := l.copies.tapWith(a.Tag)
	if t != nil && !a.LookedUp && l == m.inUse && now >= m.window.busyUntil {
		m.strain.verdict(l, sentAt, now)
	}
	prompt := !a.LookedUp && l.roundTrip.sample(sentAt, now)
	if prompt && now >= max(m.window.busyUntil, m.strain.until) {
		m.budget.fullAt -= tokenTime / verdictsPerToken
	}
	if t != nil {
		t.blame(a.Tag, now)
	}
	if prompt || t != nil || l.well(now) {
		m.served(l, now)
	}
}

func (m *Machine) end(t *Tap, err error) {
	for len(t.copies) > 0 {
		m.dropCopy(t, t.copies[0].line)
	}
	t.Err = err
	t.unqueue()
	m.timers.Remove(t)
	m.out.Ended = append(m.out.Ended, t)
}

// whyUnsettled is the outcome of a tap that ends with no verdict. It is "try again" only if no copy can have taken effect.
func (m *Machine) whyUnsettled(t *Tap, now Time) error {
	err := t.Err
	switch {
	case len(t.copies) > 0:
		return errNoAnswer
	case err == nil && now < m.workingUntil && m.window.size < MaxPending:
		err = errKeptBack
	case err == nil:
		return errNoService
	}
	// A gateway says "busy" until it has learnt of an outage, and few of the taps that it shed are sent again.
	allGone := now >= m.workingUntil && !m.InService(now)
	if protocol.CodeOf(err) == protocol.Busy && (m.outage > t.added || allGone) {
		return errOutage
	}
	return err
}
