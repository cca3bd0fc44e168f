package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A block's time is its producer's word, and may go back. So a time's place in the chain is the first
// block that is dated at or after it, which no later block can change (journal/decisions/415).

// Leap is a jump of the time that is an outage or a wrong clock. Its blocks are passed over if the time comes back
// within their probation, or they would end every period up to their date.
type Leap struct {
	Over      time.Duration
	Probation protocol.Height // which takes less time than Over
}

// Boundary is where a time falls on the branch.
type Boundary struct {
	Last protocol.Height // the block before it, or the branch's first if there is none
	// Decided is the block that fixes Last for every branch that has it. It may be above the tip.
	Decided protocol.Height
	// Belied says that it rests on a leap which outlasted its probation, and from which the time has come back since.
	Belied bool
}

// BoundaryAt finds a time. The leaps, smallest first, must be the same for all of a chain's followers.
func (h *History) BoundaryAt(timeMs uint64, leaps ...Leap) (Boundary, error) {
	d := dates{branch: &h.branch, leaps: leaps}
	for end := h.branch.len(); end > 1 && d.err == nil; {
		end = max(d.at(end-1).rising, 1) // the genesis has no time
		d.starts = append(d.starts, end)
	}
	slices.Reverse(d.starts)
	first, decided := d.find(timeMs)
	tip := h.branch.len() - 1
	isBelied := first < decided && decided <= tip && d.at(tip).timeMs+uint64(leaps[len(leaps)-1].Over.Milliseconds()) < d.at(first).timeMs
	for _, number := range slices.Backward(d.passedOver) { // each goes with the next that is believed
		if number == first-1 {
			first = number
		}
	}
	return Boundary{Last: h.base + protocol.Height(first-1), Decided: h.base + protocol.Height(decided), Belied: isBelied}, h.checked(d.err)
}

// dates is one search of a branch by time. It keeps the first failure of a read.
type dates struct {
	branch     *branch
	leaps      []Leap
	starts     []uint64 // of the stretches in which the time does not go back, lowest first
	passedOver []uint64 // the spans that were not believed
	err        error
}

func (d *dates) at(number uint64) span {
	s, err := d.branch.at(number)
	d.err = cmp.Or(d.err, err)
	return s
}

// find returns the first span that is believed to have reached a time, or else the branch's length.
func (d *dates) find(timeMs uint64) (first, decided uint64) {
	for i, from := range d.starts {
		end := d.branch.len()
		if i+1 < len(d.starts) {
			end = d.starts[i+1]
		}
		if d.at(end-1).timeMs < timeMs {
			continue
		}
		reached, err := d.branch.search(from, end, func(s span) bool { return s.timeMs >= timeMs })
		d.err = cmp.Or(d.err, err)
		for number := reached; number < end && d.err == nil; number++ {
			isBelieved, by := d.judge(number)
			decided = max(decided, by)
			if isBelieved {
				return number, decided
			}
			d.passedOver = append(d.passedOver, number)
		}
	}
	return d.branch.len(), d.branch.len()
}

// judge reports whether a span's time is believed, and which span decides that.
func (d *dates) judge(number uint64) (isBelieved bool, by uint64) {
	timeMs := d.at(number).timeMs
	by = number
	for _, leap := range d.leaps {
		probation := uint64(leap.Probation)
		earlier := timeMs - min(timeMs, uint64(leap.Over.Milliseconds()))
		if _, hasLeapt := d.findBefore(earlier, number-min(probation, number-1), number); !hasLeapt {
			continue
		}
		if back, hasComeBack := d.findBefore(earlier, number, number+probation); hasComeBack {
			return false, back
		}
		by = number + probation
	}
	return true, by
}

// findBefore returns the first span in from..through that is dated before a time.
func (d *dates) findBefore(timeMs, from, through uint64) (number uint64, found bool) {
	next, _ := slices.BinarySearch(d.starts, from+1)
	for number = from; d.at(number).timeMs >= timeMs; next++ {
		if next == len(d.starts) || d.starts[next] > through {
			return 0, false
		}
		number = d.starts[next]
	}
	return number, true
}
