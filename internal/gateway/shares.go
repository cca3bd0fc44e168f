package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

// shareFactor is how many times the free room of a queue one address may hold. So one alone gets
// four fifths of it, n get about an nth each, and they leave room for an address that has
// nothing. No tap has to be evicted, which one that the sequencer has been sent cannot be.
const shareFactor = 4

// withinShare reports whether an address that holds own may have one more, where so many places are free.
func withinShare(own, free int) bool { return own < shareFactor*free }

// holdings counts each address's taps, from when they are let in until they are answered or dropped.
// The zero value is empty.
type holdings struct {
	mu     sync.Mutex
	counts map[fair.Source]int // none is 0
}

func (h *holdings) of(source fair.Source) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.counts[source]
}

// enter counts t, if that is within its address's share of the free places.
func (h *holdings) enter(t *tap, free int) bool {
	source := t.from.Source()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !withinShare(h.counts[source], free) {
		return false
	}
	if h.counts == nil {
		h.counts = map[fair.Source]int{}
	}
	h.counts[source]++
	t.countedIn = h
	return true
}

// leave ends the count of t, if it was counted.
func (t *tap) leave() {
	h := t.countedIn
	if h == nil {
		return
	}
	t.countedIn = nil
	source := t.from.Source()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts[source]--
	if h.counts[source] == 0 {
		delete(h.counts, source)
	}
}

// tapQueue holds up to maxUnchecked taps. Addresses take turns, a tap each, and the
// taps of one address keep their order. The zero value is empty.
type tapQueue struct {
	size atomic.Int32 // it may be read without the lock

	mu      sync.Mutex
	waiting map[fair.Source][]*tap // none is empty
	turns   []fair.Source          // each key of waiting once, the next first
}

func (q *tapQueue) len() int { return int(q.size.Load()) }

func (q *tapQueue) hasRoomFor(source fair.Source) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return withinShare(len(q.waiting[source]), maxUnchecked-q.len())
}

// put adds t, unless its address has its share already.
func (q *tapQueue) put(t *tap) bool {
	source := t.from.Source()
	q.mu.Lock()
	defer q.mu.Unlock()
	own := q.waiting[source]
	if !withinShare(len(own), maxUnchecked-q.len()) {
		return false
	}
	if q.waiting == nil {
		q.waiting = map[fair.Source][]*tap{}
	}
	if len(own) == 0 {
		q.turns = append(q.turns, source)
	}
	q.waiting[source] = append(own, t)
	q.size.Add(1)
	return true
}

// take adds the next taps to group, until it has limit or none is left.
func (q *tapQueue) take(group []*tap, limit int) []*tap {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(group) < limit && len(q.turns) > 0 {
		source := q.turns[0]
		q.turns = q.turns[1:]
		own := q.waiting[source]
		group = append(group, own[0])
		own[0] = nil
		q.size.Add(-1)
		if len(own) == 1 {
			delete(q.waiting, source)
		} else {
			q.waiting[source] = own[1:]
			q.turns = append(q.turns, source)
		}
	}
	return group
}
