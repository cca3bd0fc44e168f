package follower

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// receiptsPerRound go through the stages together: enough to be worth waking a core, and few enough to stay in its cache.
	receiptsPerRound = 1024
	// maxRounds is how far execution may run ahead, as it does while the history sorts a block's hints.
	maxRounds = 32
)

// round is some receipts, and room for the records that they become.
type round struct {
	receipts []pending
	records  []history.Record
}

var spareRounds = sync.Pool{New: func() any { return new(round) }}

// recorder takes the receipts of one block into the history. Executing them, building their records, and linking
// those each have a goroutine, unless the block has less than a round (journal/decisions/199).
type recorder struct {
	draft *history.Draft
	chain protocol.Hash
	build func(*pending, *history.Record) // all but the ID

	filling  *round
	executed chan *round // nil until the other goroutines run
	stages   sync.WaitGroup
}

// next returns where the next receipt goes.
func (r *recorder) next() *pending {
	if r.filling != nil && len(r.filling.receipts) == receiptsPerRound {
		if r.executed == nil {
			r.start()
		}
		r.executed <- r.filling
		r.filling = nil
	}
	if r.filling == nil {
		r.filling = spareRounds.Get().(*round)
	}
	count := len(r.filling.receipts)
	r.filling.receipts = slices.Grow(r.filling.receipts, 1)[:count+1]
	return &r.filling.receipts[count]
}

func (r *recorder) start() {
	r.executed = make(chan *round, maxRounds/4)
	built := make(chan *round, maxRounds-cap(r.executed))
	r.stages.Go(func() {
		defer close(built)
		for some := range r.executed {
			r.buildAll(some)
			built <- some
		}
	})
	r.stages.Go(func() {
		for some := range built {
			r.link(some)
		}
	})
}

func (r *recorder) buildAll(some *round) {
	some.records = slices.Grow(some.records[:0], len(some.receipts))[:len(some.receipts)]
	for i := range some.receipts {
		r.build(&some.receipts[i], &some.records[i])
	}
	request := func(i int) *protocol.Request { return &some.receipts[i].receipt.Request }
	protocol.RequestIDs(r.chain, len(some.receipts), request, func(i int, id protocol.Hash) { some.records[i].ID = id })
}

func (r *recorder) link(some *round) {
	r.draft.Add(some.records...)
	some.receipts = some.receipts[:0]
	spareRounds.Put(some)
}

// finish returns once the draft has every receipt. More may follow.
func (r *recorder) finish() {
	if r.filling == nil {
		return
	}
	r.buildAll(r.filling)
	if r.executed != nil {
		close(r.executed)
		r.stages.Wait()
	}
	r.link(r.filling)
	r.filling = nil
	r.executed = nil
}
