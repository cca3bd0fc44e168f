package ledger

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxWaiters is more than the default pool holds.
const maxWaiters = 2 << 20

// waiters is the calls on this node that wait for a block. A call that gives up
// is not looked for: its entries go when its transactions leave the pool.
type waiters struct {
	mutex sync.Mutex
	byID  map[protocol.Hash][]waiter
	count int
}

type waiter struct {
	call  *submission
	index int
}

// admit gives a call the pool's answers, and notes those that a block has yet to
// give. Beyond the limit it leaves them unknown, and the caller asks again. It must
// not turn transactions away: copies of one are enough to reach the limit (P5).
func (w *waiters) admit(call *submission, outcomes []outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byID == nil {
		w.byID = map[protocol.Hash][]waiter{}
	}
	for i, o := range outcomes {
		if !o.waiting || !call.wait {
			call.results[i] = o.Result
		} else if w.count+call.pending < maxWaiters {
			w.byID[o.ID] = append(w.byID[o.ID], waiter{call, i})
			call.pending++
		}
	}
	if w.count += call.pending; call.pending == 0 {
		close(call.done)
	}
}

// fail ends a call whose proposal failed.
func (w *waiters) fail(call *submission, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i := range call.results {
		call.results[i].Err = err
	}
	close(call.done)
}

// answer passes on the results of a block or a reorg.
func (w *waiters) answer(results []chain.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, result := range results {
		for _, waiter := range w.byID[result.ID] {
			waiter.call.results[waiter.index] = result
			w.release(waiter.call)
		}
		delete(w.byID, result.ID)
	}
}

// abandon ends every call, leaving unknown the outcomes that it still lacks.
func (w *waiters) abandon() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, waiting := range w.byID {
		for _, waiter := range waiting {
			w.release(waiter.call)
		}
	}
	w.byID = nil
}

func (w *waiters) release(call *submission) {
	w.count--
	if call.pending--; call.pending == 0 {
		close(call.done)
	}
}

// results returns what a call has been told so far.
func (w *waiters) results(call *submission) []chain.Result {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(call.results)
}
