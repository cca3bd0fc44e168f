package fate

import (
	"cmp"
	"fmt"
	"slices"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Blocks is a range of heights, with both ends.
type Blocks struct{ From, Through protocol.Height }

// Evidence is what one node has shown. The zero value shows nothing.
type Evidence struct {
	Payments []Payment
	None     *Blocks            // it has searched all of these, and found no payment
	Failed   *kestrelv1.Receipt // see [Unpaid.Failed]
	Err      error              // why it shows no more
}

// Judge weighs the evidence about something that could have been paid in some blocks.
func Judge(possible Blocks, evidence []Evidence) Answer {
	var searched []Blocks
	var payments []Payment
	var reason error
	var failed *kestrelv1.Receipt
	for _, e := range evidence {
		payments = append(payments, e.Payments...)
		if e.None != nil {
			searched = append(searched, *e.None)
		}
		reason = cmp.Or(reason, e.Err)
		failed = cmp.Or(failed, e.Failed)
	}
	if len(payments) > 0 {
		all := distinct(payments)
		return Answer{paid: &Paid{Payment: all[0], All: all}}
	}

	through, isCovered := reach(searched, possible)
	if isCovered {
		return Answer{unpaid: &Unpaid{Through: through, Failed: failed}}
	}
	if len(evidence) == 0 {
		return Answer{}
	}
	text := fmt.Sprintf("no node that answered has searched block %d", max(through+1, possible.From))
	if reason != nil {
		text += fmt.Sprintf(" (%v)", reason)
	}
	return Answer{why: protocol.OutcomeUnknown.With("%s", text)}
}

// reach returns how far some ranges go without leaving out a possible block, and whether that is far enough.
func reach(ranges []Blocks, possible Blocks) (through protocol.Height, isCovered bool) {
	slices.SortFunc(ranges, func(a, b Blocks) int { return cmp.Compare(a.From, b.From) })
	for _, blocks := range ranges {
		if blocks.From <= possible.From || blocks.From-1 <= through { // the genesis pays nothing
			through = max(through, blocks.Through)
			isCovered = through >= possible.Through
		}
	}
	return through, isCovered
}

// distinct keeps the best report of each payment, in the order of [Paid.All].
func distinct(payments []Payment) []Payment {
	trueFirst := func(a, b bool) int {
		switch {
		case a == b:
			return 0
		case a:
			return -1
		}
		return 1
	}
	slices.SortStableFunc(payments, func(a, b Payment) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), trueFirst(a.Final, b.Final))
	})
	seen := map[protocol.Hash]bool{}
	return slices.DeleteFunc(payments, func(p Payment) bool {
		repeated := seen[p.ID]
		seen[p.ID] = true
		return repeated
	})
}
