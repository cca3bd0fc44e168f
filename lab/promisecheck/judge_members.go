//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// failoverLimit is how long one bad member may hold up fares, blocks or batches. The documents give
	// a time only for the faults of promise 59, so this tells a slow failover from none.
	failoverLimit = 20 * time.Second
	// bearableFor is how long such a fault lasts at least.
	bearableFor = failoverLimit + 5*time.Second
)

// judgeBearableFaults checks that a group goes on without its one bad member. Promise 15 lets a confirmation
// move once batches are late, whatever made them so. Here two sound members could have posted them.
func (t *tapCourt) judgeBearableFaults() {
	progress := t.progress()
	longest := map[promise]time.Duration{}
	for _, fault := range t.Faults {
		if !fault.Bearable {
			continue
		}
		p := oneBadMember
		switch {
		case fault.Membership:
			p = membershipChanges
		case fault.NewKey:
			p = newKeyLosesNothing
		case fault.Name == siteFault:
			p = siteCanBeLost
		case fault.Name == deadAndCrashFault, fault.Name == twoMachinesFault:
			p = twoMachinesNeedNobody
		}
		for what, moments := range progress {
			gap := longestGap(moments, fault.Span)
			if gap > longest[p] {
				longest[p] = gap
				t.remark(p, "%s stopped for longest, %.1f s", what, gap.Seconds())
			}
			t.check(p, gap <= failoverLimit, fault.Name+": "+what+" stopped", "%v %s: for %.1f s", fault.Span, fault.Text, gap.Seconds())
		}
		// What the next round's faults can still reach is left to promise 15.
		end := t.tips.floor(fault.End).Height
		for _, tap := range t.firsts {
			if tap.Start >= fault.Start && tap.End <= fault.End && t.tips.ceiling(tap.End).Height+2*protocol.FinalityDepth <= end {
				t.check(p, t.kept(tap), fault.Name+": a confirmation moved or was lost", "%v", t.tell(t.Requests[tap.Request].ID))
			}
		}
	}
}

// progress returns, in order, when a fare was confirmed, a new block was seen, and a new batch.
func (t *tapCourt) progress() map[string][]time.Duration {
	moments := map[string][]time.Duration{"fares": nil, "blocks": nil, "batches": nil}
	for _, tap := range t.firsts {
		moments["fares"] = append(moments["fares"], tap.End)
	}
	var height, clock protocol.Height
	for _, seen := range t.Tips {
		if seen.Tip.Height > height {
			height = seen.Tip.Height
			moments["blocks"] = append(moments["blocks"], seen.End)
		}
		if block := t.blocks[seen.Hash]; block != nil && block.Inbox.BatchClock > clock {
			clock = block.Inbox.BatchClock
			moments["batches"] = append(moments["batches"], seen.End)
		}
	}
	for _, list := range moments {
		slices.Sort(list)
	}
	return moments
}

func longestGap(moments []time.Duration, span Span) (longest time.Duration) {
	last := span.Start
	for _, moment := range moments {
		if span.Start < moment && moment < span.End {
			longest = max(longest, moment-last)
			last = moment
		}
	}
	return max(longest, span.End-last)
}
