package bench

import (
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
)

const (
	// tapsPerLane is what one goroutine is given to send in a second. That is a sixth of a core,
	// so it soon catches up after it has had to wait for one.
	tapsPerLane = 40_000
	maxLanes    = 8
)

// lane is the rows of a share that one goroutine sends, in their order. Gates are dealt
// out in turn, a resend or readmit stays with its original, and all other rows are in the first lane.
type lane struct {
	workload  *workload.Workload
	share     Share
	index, of uint32
}

// lanesOf divides a share into as few lanes as its average rate allows.
func lanesOf(w *workload.Workload, share Share) []lane {
	taps := 0
	for row := range w.Rows {
		if w.Rows[row].Kind.AtGate() && share.Plays(w, row) {
			taps++
		}
	}
	rate := int(float64(taps) / max(w.Span(), time.Second).Seconds())
	lanes := make([]lane, min(1+rate/tapsPerLane, maxLanes))
	for i := range lanes {
		lanes[i] = lane{workload: w, share: share, index: uint32(i), of: uint32(len(lanes))}
	}
	return lanes
}

func (l lane) has(row int) bool {
	var turn uint32
	if w := l.workload; w.Rows[row].Kind.AtGate() {
		turn = w.Rows[w.Original(row)].Gate / max(l.share.Of, 1)
	}
	return turn%l.of == l.index && l.share.Plays(l.workload, row)
}
