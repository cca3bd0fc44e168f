package base

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// submitCall is a Submit call. Once it is among the waiters, their mutex guards it.
type submitCall struct {
	attempt attempt
	wait    bool           // for a block, not only for the mempool
	results []chain.Result // one for each transaction of the call
	waiters []waiter       // likewise; nil until one waits
	// Invariant: pending > 0 until done is closed.
	// It counts what is still to come: the handler's own work, proposals and blocks' answers.
	pending int
	done    chan struct{} // closed once that is 0
	left    bool          // its handler wants no more results
	failure error         // of a proposal that failed
}

func newSubmitCall(transactions int, attempt attempt, wait bool) *submitCall {
	return &submitCall{
		attempt: attempt,
		wait:    wait,
		results: make([]chain.Result, transactions),
		pending: 1,
		done:    make(chan struct{}),
	}
}

// waiters is the calls on this node that wait for a block. A call takes its
// entries along when it leaves, so maxTxsInFlight bounds them.
type waiters struct {
	mutex sync.Mutex
	byID  map[protocol.Hash]*waiter // the first of a list
}

// waiter is one transaction of one call. Any number of calls may hold the same, and each leaves at no cost to the rest.
type waiter struct {
	call           *submitCall // nil unless it is in a list
	place          int
	previous, next *waiter
}

// expect notes that a proposal will have an outcome for a call.
func (w *waiters) expect(call *submitCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	call.pending++
}

// admit gives a call the mempool's answers to a part that was proposed.
func (w *waiters) admit(p *callPart, outcomes []outcome) {
	w.note(p.call, p.places, outcomes)
	w.finish(p.call)
}

// note records outcomes, and waits for those that a block has yet to give. The caller must
// keep blocks from being made since it found them, or their answers could be missed.
func (w *waiters) note(call *submitCall, places []int, outcomes []outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if call.left {
		return
	}
	for i, o := range outcomes {
		if o.waiting && call.wait {
			w.link(call, places[i])
		} else {
			call.results[places[i]] = o.Result
		}
	}
}

func (w *waiters) link(call *submitCall, place int) {
	if w.byID == nil {
		w.byID = map[protocol.Hash]*waiter{}
	}
	if call.waiters == nil {
		call.waiters = make([]waiter, len(call.results))
	}
	id := call.results[place].ID
	added := &call.waiters[place]
	*added = waiter{call: call, place: place, next: w.byID[id]}
	if added.next != nil {
		added.next.previous = added
	}
	w.byID[id] = added
	call.pending++
}

func (w *waiters) unlink(gone *waiter) {
	id := gone.call.results[gone.place].ID
	switch {
	case gone.previous != nil:
		gone.previous.next = gone.next
	case gone.next != nil:
		w.byID[id] = gone.next
	default:
		delete(w.byID, id)
	}
	if gone.next != nil {
		gone.next.previous = gone.previous
	}
	gone.call.release()
	*gone = waiter{}
}

func (call *submitCall) release() {
	call.pending--
	if call.pending == 0 {
		close(call.done)
	}
}

// finish ends one of the things that a call waits for.
func (w *waiters) finish(call *submitCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	call.release()
}

// fail ends a part whose proposal failed.
func (w *waiters) fail(p *callPart, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !p.call.left {
		p.call.failure = err
		for _, place := range p.places {
			p.call.results[place].Err = err
		}
	}
	p.call.release()
}

// answer passes on the results of a block or a reorg.
func (w *waiters) answer(results []chain.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, result := range results {
		for first := w.byID[result.ID]; first != nil; {
			next := first.next
			first.call.results[first.place] = result
			w.unlink(first)
			first = next
		}
	}
}

// abandon ends every call, leaving unknown the outcomes that it still lacks.
func (w *waiters) abandon() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id := range w.byID {
		for w.byID[id] != nil {
			w.unlink(w.byID[id])
		}
	}
}

// leave ends a call's waiting. Nothing changes it afterwards but its handler.
func (w *waiters) leave(call *submitCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	call.left = true
	for i := range call.waiters {
		if call.waiters[i].call != nil {
			w.unlink(&call.waiters[i])
		}
	}
}
