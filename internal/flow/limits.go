package flow

import "time"

const (
	// An answer is late once it has taken the round trip and a slack, which follows the round trip's
	// variation between these bounds. The upper one leaves a rider time for another gateway.
	leastSlack = 25 * time.Millisecond
	mostSlack  = 250 * time.Millisecond

	// The budget holds burst tokens. It earns one in each tokenTime, and one for verdictsPerToken prompt verdicts.
	burst            = 3
	tokenTime        = time.Second
	verdictsPerToken = 4

	// stallTime is longer than a failover of the sequencer takes, and than a rider expects to wait.
	stallTime = 600 * time.Millisecond
	// A verdict is slow if it takes slowBy more than the round trip. A strain lasts for strainTime after the last.
	slowBy     = 100 * time.Millisecond
	strainTime = 2 * time.Second
)

// roundTrip is a smoothed time for one gateway's answers, after TCP's. No answer can be quicker
// than the way is long, so a quick one is believed at once. A slow one is more often a stall
// than a longer way, so it counts for no more than the timeout, and all that one stall held up count once.
type roundTrip struct {
	smoothed, variation time.Duration
	least               time.Duration // the way alone: what an answer takes beyond this is spent waiting
	sampled             Time
}

func (r *roundTrip) slack() time.Duration   { return min(max(4*r.variation, leastSlack), mostSlack) }
func (r *roundTrip) timeout() time.Duration { return r.smoothed + r.slack() }

// sample takes in an answer, and reports whether it was prompt.
func (r *roundTrip) sample(sentAt, now Time) (prompt bool) {
	took := min(now-sentAt, r.timeout())
	if sentAt >= r.sampled {
		excess := max(took-r.smoothed, 0)
		r.variation += (excess - r.variation) / 4
		r.smoothed += excess / 2
		r.sampled = now
	}
	r.smoothed = min(r.smoothed, took)
	r.least = min(r.least, took)
	return took == now-sentAt
}

// budget is a token bucket for all that a gate sends beyond each tap's first copy. Trouble that
// copies cannot mend soon empties it, so gates add little to an overload or to a link that is full.
//
// Pings may overdraw it by a further burst, or copies would starve the search for a gateway that works.
type budget struct {
	fullAt Time
	// passes are copies that cost nothing, since others have just succeeded. They are never saved up.
	passes int
}

func (b *budget) tokenAt() Time     { return b.fullAt - (burst-1)*tokenTime }
func (b *budget) overdraftAt() Time { return b.fullAt - (2*burst-1)*tokenTime }
func (b *budget) spend(now Time)    { b.fullAt = min(max(b.fullAt, now)+tokenTime, now+2*burst*tokenTime) }

// window bounds the taps that a gate has on their way, once nothing has been answered promptly for stallTime.
//
// A gateway that is short enough of cores cannot even say "busy" as fast as taps come. They
// then grow old in its sockets, and all that it confirms is for riders who have left. Only
// the gate can stop that, by keeping them back. Such a tap also fails with a clear "try again".
type window struct {
	size, flying int
	shrinkAt     Time
	busyUntil    Time // a gateway has lately said "busy", so a good ping is no reason to send it more
}

// full first halves the window, if that is due.
func (w *window) full(now Time) bool {
	if w.flying > 0 && now >= w.shrinkAt {
		w.size = min(w.size, max(w.flying/2, 1))
		w.shrinkAt = now + stallTime
	}
	return w.flying >= w.size
}

// answered takes in a verdict, a "busy" or a good ping. One in good time grows the window, which so doubles in a round trip.
func (w *window) answered(l *Line, sentAt, now Time) {
	if now-sentAt <= l.roundTrip.smoothed+stallTime/2 {
		w.shrinkAt = now + l.roundTrip.smoothed + stallTime
		w.size = min(w.size+1, MaxPending)
	}
}

// refused takes in a "busy". A gateway that sheds in good time does that better than the gate. One that
// does not lacks the cores even for that, whatever else it confirms promptly (journal/decisions/293).
func (w *window) refused(l *Line, sentAt, now Time) {
	if now-sentAt <= l.roundTrip.least+stallTime/2 {
		w.answered(l, sentAt, now)
	} else {
		w.size = max(min(w.size, w.flying)/2, 1)
	}
}

// strain is a link that is full, shown by two slow verdicts with no prompt ping since the first was sent. A link pays by
// the packet, and TCP's repeats alone can keep it full for good. So under strain taps leave together.
type strain struct {
	slowAt, until, leaveAt, roundTrip Time

	roomAt       Time // when a prompt ping last showed that the link had room
	dispatchedAt Time // leaveAt moves on only once this has reached it, however late the timer is
}

func (s *strain) verdict(l *Line, sentAt, now Time) {
	if now-sentAt > l.roundTrip.smoothed+slowBy && sentAt >= s.roomAt {
		if s.slowAt > s.roomAt && s.slowAt < sentAt && now < s.slowAt+strainTime { // not held up by the same thing
			s.until = now + strainTime
			s.roundTrip = l.roundTrip.smoothed
		}
		s.slowAt = now
	}
}

// hold sets when a new tap leaves. It keeps most of the time that it has to spare.
func (s *strain) hold(t *Tap, now Time) {
	gap := min(mostSlack, (t.Deadline-now-s.roundTrip)/5*2)
	if now < s.until && s.leaveAt < now && s.leaveAt <= s.dispatchedAt {
		s.leaveAt = max(s.leaveAt+gap, now)
	}
	s.leaveAt = min(s.leaveAt, now+gap)
}
