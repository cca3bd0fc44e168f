package client

import "time"

const (
	// An answer is late after a round trip and lateAfter, which is longer than a failover takes.
	lateAfter = 600 * time.Millisecond
	// It is prompt within a round trip and promptWithin, which is less than a gateway that is full makes it wait.
	promptWithin = 300 * time.Millisecond
	// For busyTime after a gateway has said "busy", a prompt ping is no reason to send it more.
	busyTime = 5 * time.Second
)

// window bounds the taps that a gate has on their way, once there are signs of overload.
//
// A gateway that is short enough of cores cannot even say "busy" as fast as taps come. They
// then grow old in its sockets, and all that it confirms is for riders who have left. Only
// the gate can stop that, by keeping them back. Such a tap also fails with a clear "try again".
type window struct {
	size      int           // 0 for no bound
	busy      time.Time     // when the gateway last said so
	roundTrip time.Duration // of the line in use

	// Like TCP, it times one tap at a time.
	timed *tap
	since time.Time
}

func (w *window) full(sent int) bool { return w.size > 0 && sent >= w.size }

func (w *window) sent(t *tap, now time.Time) {
	if w.timed == nil || w.timed == t || !w.timed.sent {
		w.timed = t
		w.since = now
	}
}

// check halves the window for each lateAfter that the timed tap has waited.
func (w *window) check(sent int, now time.Time) {
	if w.timed != nil && w.timed.sent && now.Sub(w.since) > w.roundTrip+lateAfter {
		w.shrinkTo(sent / 2)
		w.since = now
	}
}

func (w *window) shrinkTo(size int) {
	if w.size == 0 || size < w.size {
		w.size = max(size, 1)
	}
}

// answered takes in the answer to a tap or a ping. A prompt one grows the window, so that it
// doubles in a round trip. It also shows that the gateway has read all that was sent earlier:
// a timed tap that it overtook is slow for a reason of its own, and must not hold up others.
func (w *window) answered(sentAt, now time.Time) {
	if now.Sub(sentAt) >= w.roundTrip+promptWithin {
		return
	}
	if w.size > 0 {
		w.size++
	}
	if w.timed != nil && sentAt.After(w.timed.sentAt) {
		w.timed = nil
	}
}

func (w *window) echoed(sentAt, now time.Time) {
	if now.Sub(w.busy) > busyTime {
		w.answered(sentAt, now)
	}
}
