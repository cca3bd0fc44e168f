package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxQueued = 16 << 10
	// shareFactor is how many times the free room of a queue one lane may hold. So one alone gets
	// four fifths of it, n get about an nth each, and they leave room for an address that has nothing.
	shareFactor = 4
	// A tap that has waited for lateAfter, in the queue or beyond it, shows that there are too many. It is shed once it has been
	// in the queue for patience. These are times because no length suits every machine (journal/decisions/150).
	lateAfter = 100 * time.Millisecond
	patience  = 2 * lateAfter
)

// lane is the taps of one address that have one purpose.
type lane struct {
	source  fair.Source
	purpose tapwire.Purpose
}

// tapQueue holds up to maxQueued taps. Lanes take turns, a tap each. The zero value is empty.
type tapQueue struct {
	size atomic.Int32 // it may be read without the lock

	mu      sync.Mutex
	waiting map[lane][]*tap // oldest first; none is empty
	turns   []lane          // each key of waiting once, the next first
}

func (q *tapQueue) len() int { return int(q.size.Load()) }

// put adds t, unless its lane has its share already.
func (q *tapQueue) put(t *tap) bool {
	its := lane{t.from.Source(), t.Purpose}
	q.mu.Lock()
	defer q.mu.Unlock()
	own := q.waiting[its]
	if len(own) >= shareFactor*(maxQueued-q.len()) {
		return false
	}
	if q.waiting == nil {
		q.waiting = map[lane][]*tap{}
	}
	if len(own) == 0 {
		q.turns = append(q.turns, its)
	}
	q.waiting[its] = append(own, t)
	q.size.Add(1)
	return true
}

// take appends the next taps to group, at most count of them. Once admits are late the newest goes
// first, so that those which are served have not waited. Collects always keep their order.
func (q *tapQueue) take(group []*tap, count int) []*tap {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for ; count > 0 && len(q.turns) > 0; count-- {
		q.giveTurn(func(own []*tap) []*tap {
			next := 0
			rest := own[1:]
			if own[0].Purpose == tapwire.Admit && now.Sub(own[0].arrived) > lateAfter {
				next = len(own) - 1
				rest = own[:next]
			}
			group = append(group, own[next])
			own[next] = nil
			return rest
		})
	}
	return group
}

// shed removes and returns the taps that are hopeless, and under a settled leader those that have run
// out of patience behind others. A queue that one group would empty has only been stalled.
func (q *tapQueue) shed(now time.Time, settled bool) (shed []*tap) {
	q.mu.Lock()
	defer q.mu.Unlock()
	crowded := settled && q.len() > protocol.VerifyGroupSize
	hopeless := hopelessAt(now)
	for range len(q.turns) {
		q.giveTurn(func(own []*tap) []*tap {
			kept, gone := sortOut(own, func(t *tap) bool { return hopeless(t) || crowded && now.Sub(t.arrived) > patience })
			shed = append(shed, gone...)
			return kept
		})
	}
	return shed
}

// giveTurn leaves the next lane with the taps that reduce returns. The caller holds the lock.
func (q *tapQueue) giveTurn(reduce func([]*tap) []*tap) {
	next := q.turns[0]
	q.turns = q.turns[1:]
	own := q.waiting[next]
	rest := reduce(own)
	q.size.Add(int32(len(rest) - len(own)))
	if len(rest) == 0 {
		delete(q.waiting, next)
		return
	}
	q.waiting[next] = rest
	q.turns = append(q.turns, next)
}

// sortOut takes the taps that must go out of a slice.
func sortOut(taps []*tap, mustGo func(*tap) bool) (kept, gone []*tap) {
	kept = slices.DeleteFunc(taps, func(t *tap) bool {
		goes := mustGo(t)
		if goes {
			gone = append(gone, t)
		}
		return goes
	})
	return kept, gone
}
