package sequencer

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
)

// maxDoubtedOrders is over a minute of the peak. A gate that opens at risk collects the fare within seconds, which uses its order.
const maxDoubtedOrders = 1 << 21

// doubtedOrders has the first attempt that this replica has doubted, for each order. Just after lost disks every ride is
// in doubt, and gates open at risk, but only that one need. Nothing is executed, so it is no part of the machine (journal/bugs/N1360).
type doubtedOrders struct {
	mu    sync.Mutex
	first bounded.Map[ordering.Tag, uint64]
}

// note takes the verdicts on a log entry, on standbys too, so that a change of leader forgets no order.
func (d *doubtedOrders) note(verdicts []ordering.Verdict) {
	for i := range verdicts {
		d.wasShownBefore(verdicts[i].Doubt)
	}
}

// wasShownBefore takes in a doubt, and reports whether its order is used, or another attempt has asked for it.
func (d *doubtedOrders) wasShownBefore(doubt ordering.Doubt) bool {
	if doubt.IsSpent || doubt.Order == 0 {
		return doubt.IsSpent
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	first := d.first.Get(doubt.Order)
	if first == 0 {
		d.first.Grow(maxDoubtedOrders)
		d.first.Push(doubt.Order, doubt.Attempt)
	}
	return first != 0 && first != doubt.Attempt
}
