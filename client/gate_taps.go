package client

import (
	"cmp"
	"slices"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	retriesPerSuccess = 2
	// A tap is not tried again in the last third of its time, or the last answerTime if that
	// is less. Under overload the longest parked is always about to expire: it would take the
	// place of one that can still be answered, and turn a sure "try again" into "unknown".
	answerTime = time.Second
	// A gateway that has done no work for idleTime is not overloaded, but out of service.
	idleTime = time.Second
)

// tap is a request that has no final answer yet.
type tap struct {
	tag      uint64
	purpose  kestrelv1.Purpose
	attempt  Attempt
	height   protocol.Height // as in TapRequest
	request  []byte
	added    time.Time
	deadline time.Time
	lastTry  time.Time
	done     func(protocol.Position, error)

	sent    bool // on the current stream, and not answered
	sentAt  time.Time
	failure error // the least certain of the attempts so far
}

// tapBook keeps a gate's pending taps. Each is in the outbox, sent, parked, or left to expire.
// One that an earlier copy has settled stays in the outbox or the park until its turn comes.
//
// Parking keeps an outage from turning into a flood: of all the taps that were
// told to try again, one at a time is tried, and two more for each tap that is settled.
// That soon empties the park once the operator is back. If all went at the first success,
// an operator that is overloaded, and so does confirm some, would get them all again and again.
type tapBook struct {
	pending map[uint64]*tap
	lastTag uint64
	outbox  []*tap
	sent    int
	window  window
	pace    pace
	worked  time.Time // when the gateway last passed on a verdict, or said that it was busy
	// outage is when a gateway last said "unavailable". It is zero once a tap that was sent after that has a verdict.
	outage time.Time

	parked  []*tap
	pauses  backoff
	retryAt time.Time
	tooFar  bool // a tap has been parked for the round trip, since the gate last looked
	// turnedAway says that a tap has been parked since the last tick and the last verdict. It may have left the park again.
	turnedAway bool

	firstDeadline time.Time // no pending tap has an earlier one
}

func (b *tapBook) add(t *tap) {
	if b.pending == nil {
		b.pending = map[uint64]*tap{}
	}
	if len(b.pending) == 0 || t.deadline.Before(b.firstDeadline) {
		b.firstDeadline = t.deadline
	}
	t.added = time.Now()
	t.lastTry = t.deadline.Add(-min(answerTime, t.deadline.Sub(t.added)/3))
	b.lastTag++
	t.tag = b.lastTag
	b.pending[t.tag] = t
	b.outbox = append(b.outbox, t)
}

// raiseHeight sends a parked tap again with a later height, which tells a sequencer that has lost its disks that the
// tap has had no verdict. It takes a new tag, or a refusal from before the loss could yet settle it while it is executed.
func (b *tapBook) raiseHeight(tag uint64, height protocol.Height) {
	old := b.pending[tag]
	if old == nil || old.sent || height <= old.height {
		return
	}
	delete(b.pending, tag)
	raised := new(*old) // a stream may still be reading the old one
	raised.height = height
	b.lastTag++
	raised.tag = b.lastTag
	b.pending[raised.tag] = raised
	b.outbox = append(b.outbox, raised)
}

// due reports whether any tap is to be sent now.
func (b *tapBook) due(now time.Time) bool {
	return len(b.outbox) > 0 && !b.window.full(b.sent) && !b.pace.holds(b.outbox, b.window.roundTrip, now)
}

// takeOutbox appends to into the taps that are to be sent now.
func (b *tapBook) takeOutbox(into []*tap) []*tap {
	now := time.Now()
	taken := 0
	if !b.due(now) {
		return into
	}
	for b.pace.flown = now; taken < len(b.outbox) && !b.window.full(b.sent); taken++ {
		t := b.outbox[taken]
		if !b.isPending(t) {
			continue
		} else if b.window.size > 0 && now.After(t.lastTry) {
			t.failure = lessCertain(t.failure, b.whyKeptBack(now))
			continue
		} else if t.deadline.Sub(now) < b.window.roundTrip { // its rider would be charged, and not let through
			b.park(t, errTooFar, now)
			b.tooFar = true
			continue
		}
		t.sent = true
		t.sentAt = now
		b.sent++
		b.window.sent(t, now)
		into = append(into, t)
	}
	clear(b.outbox[:taken])
	if taken == len(b.outbox) {
		b.outbox = b.outbox[:0]
	} else {
		b.outbox = b.outbox[taken:]
	}
	return into
}

func (b *tapBook) isPending(t *tap) bool { return b.pending[t.tag] != nil }

// answer records an answer on the current stream, and returns the tap if that was its last.
func (b *tapBook) answer(tag uint64, err error, now time.Time) *tap {
	if tag != 0 && isSequencersVerdict(err) || protocol.CodeOf(err) == protocol.Busy {
		b.worked = now
	}
	if protocol.CodeOf(err) == protocol.Unavailable {
		b.outage = now
	}
	t := b.pending[tag]
	switch {
	case t == nil || !t.sent:
	case isVerdict(err):
		if isSequencersVerdict(err) && t.sentAt.After(b.outage) {
			b.outage = time.Time{}
		}
		b.window.answered(t.sentAt, now)
		b.pace.noteVerdict(t.sentAt, now)
	default:
		t.sent = false
		b.sent--
		b.park(t, err, now)
		if protocol.CodeOf(err) == protocol.Busy {
			b.window.busy = now
		}
	}
	return b.settle(tag, err, now)
}

func (b *tapBook) park(t *tap, why error, now time.Time) {
	if len(b.parked) == 0 {
		b.retryAt = now.Add(b.pauses.next())
	}
	t.failure = lessCertain(t.failure, why)
	b.parked = append(b.parked, t)
	b.turnedAway = true
}

// settle returns the tap if err is a verdict on it. The sequencer answers the copies
// of a tap alike, so the first verdict will do, whichever stream it comes by.
func (b *tapBook) settle(tag uint64, err error, now time.Time) *tap {
	t := b.pending[tag]
	if t == nil || !isVerdict(err) {
		return nil
	}
	if t.sent {
		t.sent = false
		b.sent--
	}
	delete(b.pending, tag)
	b.pauses = backoff{}
	b.turnedAway = false
	b.unpark(retriesPerSuccess, now)
	return t
}

func isVerdict(err error) bool { return err == nil || protocol.CodeOf(err).Class() == protocol.Refused }

// isSequencersVerdict leaves out the refusals that a gateway gives by itself, in an outage too.
func isSequencersVerdict(err error) bool {
	switch protocol.CodeOf(err) {
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind,
		protocol.BadSignature, protocol.NoPayerProof, protocol.BadPayerProof:
		return false
	}
	return isVerdict(err)
}

// retryOne moves the longest parked tap to the outbox, if it is time.
func (b *tapBook) retryOne(now time.Time) {
	if len(b.parked) > 0 && !now.Before(b.retryAt) {
		b.unpark(1, now)
		b.retryAt = now.Add(b.pauses.next())
	}
}

// unpark moves the longest parked taps to the outbox, leaving those that are too old to expire.
func (b *tapBook) unpark(count int, now time.Time) {
	for ; count > 0 && len(b.parked) > 0; b.parked = b.parked[1:] {
		if t := b.parked[0]; b.isPending(t) && now.Before(t.lastTry) {
			b.outbox = append(b.outbox, t)
			count = count - 1
		}
	}
}

// streamLost queues again, in their first order, the taps that were on the way.
func (b *tapBook) streamLost() {
	if b.sent == 0 {
		return
	}
	for _, t := range b.pending {
		if t.sent {
			t.sent = false
			t.failure = errNoAnswer
			b.outbox = append(b.outbox, t)
		}
	}
	b.sent = 0
	slices.SortFunc(b.outbox, func(x, y *tap) int { return cmp.Compare(x.tag, y.tag) })
}

var (
	errNoAnswer  = protocol.OutcomeUnknown.With("a gateway took the request and did not answer")
	errKeptBack  = protocol.Busy.With("the gateway was too far behind to be sent it")
	errNoService = protocol.Unavailable.With("no gateway was confirming payments, so it was not sent")
	errOutage    = protocol.Unavailable.With("a gateway had no room for it, and one has been out of service since")
	errNoGateway = protocol.Unavailable.With("no gateway could be reached")
)

// whyKeptBack tells an overload from an outage, for either closes the window.
func (b *tapBook) whyKeptBack(now time.Time) error {
	if now.Sub(b.worked) < idleTime {
		return errKeptBack
	}
	return errNoService
}

// expire removes the taps whose time is up, or all of them, and sets their failure.
func (b *tapBook) expire(now time.Time, all bool) []*tap {
	if !all && now.Before(b.firstDeadline) {
		return nil
	}
	var expired []*tap
	b.firstDeadline = now.Add(time.Hour)
	for tag, t := range b.pending {
		if !all && now.Before(t.deadline) {
			if t.deadline.Before(b.firstDeadline) {
				b.firstDeadline = t.deadline
			}
			continue
		}
		if t.sent {
			b.sent--
			t.sent = false
			t.failure = errNoAnswer
		} else if b.window.full(b.sent) {
			t.failure = cmp.Or(t.failure, b.whyKeptBack(now))
		}
		t.failure = cmp.Or(t.failure, errNoGateway)
		// A gateway says "busy" until it has learnt of an outage, and few of the taps that it shed are sent again.
		if protocol.CodeOf(t.failure) == protocol.Busy && b.outage.After(t.added) {
			t.failure = errOutage
		}
		delete(b.pending, tag)
		expired = append(expired, t)
	}
	gone := func(t *tap) bool { return !b.isPending(t) }
	b.outbox = slices.DeleteFunc(b.outbox, gone)
	b.parked = slices.DeleteFunc(b.parked, gone)
	return expired
}
