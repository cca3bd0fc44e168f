package sim

import "time"

const (
	maxLatency = 40 * time.Millisecond
	// maxDelay lets a message outlive an election, a restart and a scaled reorg.
	maxDelay    = 30 * time.Second
	callTimeout = 3 * time.Second
)

// network says what happens to messages.
type network struct {
	cuts                  map[link]int // how many partitions each link is part of
	loss, delays, repeats float64
	lostReplies           float64 // on top of loss

	// Base nodes answer busy to these calls of the sequencer's, and still send it headers.
	queueIsBusy, inboxIsBusy bool
}

type link struct{ from, to int }

// send carries a message to whichever process runs on a host when it arrives. It
// reports whether the message got on its way.
func (h *host) send(to *host, arrive func()) bool {
	if h.cuts[link{h.index, to.index}] > 0 || h.chance(h.loss) {
		return false
	}
	for copies := 1; copies == 1 || copies == 2 && h.chance(h.repeats); copies++ {
		latency := maxLatency
		if h.chance(h.delays) {
			latency = maxDelay
		}
		to.plan(h.upTo(latency), anyIncarnation, arrive)
	}
	return true
}

// call runs serve as a coroutine on another host, as often as the request arrives.
func call[T any](to *host, serve func() (T, error)) (T, error) {
	from := to.running.host
	return await(to.world, callTimeout, func(done func(T, error)) {
		from.send(to, func() {
			to.spawn(func() {
				answer, err := serve()
				if to.chance(to.lostReplies) || !to.send(from, func() { done(answer, err) }) {
					to.reach("reply lost")
				}
			})
		})
	})
}
