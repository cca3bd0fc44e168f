//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// unpostedBlocks is the promised 64, and 20 in which to seal a batch and to hear of a block.
	unpostedBlocks = protocol.FinalityDepth + 20
	// breakBlocks with no confirmation may hide a start or a rebase, after which the batches are new.
	breakBlocks = 8
)

// judgeOverloads counts again the confirmations that came during an overload.
func (t *tapCourt) judgeOverloads() {
	for _, fault := range t.Faults {
		if fault.Name != overloadFault {
			continue
		}
		for _, tap := range t.firsts {
			if tap.overlaps(fault.Span) {
				t.checkSurvives(overloadIsShed, "a confirmation went with the overload", tap)
			}
		}
	}
}

// judgeUnposted requires that an honest sequencer does not confirm on and on while no fork takes a batch of its own.
// One that hears no base node can only go by its clock, so both the blocks and their time must have passed.
func (t *tapCourt) judgeUnposted() {
	postings := t.postingHeights()
	var unbrokenSince, lastStart time.Duration
	for _, tap := range t.firsts {
		censors := slices.ContainsFunc(t.Faults, func(f Fault) bool { return f.Name == "censor" && f.overlaps(tap.Span) })
		if censors || tap.Start < t.Upgraded || tap.End-lastStart > breakBlocks*t.params.BlockTime {
			unbrokenSince = tap.End
		}
		lastStart = max(lastStart, tap.Start)
		earlier := tap.Start - time.Duration(unpostedBlocks)*t.params.BlockTime
		from := min(t.tips.floor(tap.Start).Height.Minus(unpostedBlocks), t.tips.floor(earlier).Height)
		if earlier < unbrokenSince || from < t.tips.ceiling(unbrokenSince).Height {
			continue
		}
		next, _ := slices.BinarySearch(postings, from)
		posted := next < len(postings) && postings[next] <= t.tips.ceiling(tap.End).Height
		t.check(noDoomedConfirmation, posted, "it went on with nothing posted", "since block %d: %v", from, t.tell(t.Requests[tap.Request].ID))
	}
}

// postingHeights returns, in order, those at which some fork has a sequencer's batch, or may have.
func (c *court) postingHeights() (heights []protocol.Height) {
	for height := range c.blind {
		heights = append(heights, height)
	}
	for _, block := range c.blocks {
		for _, tx := range block.Txs {
			if tx.Batch != nil {
				heights = append(heights, block.Height)
			}
		}
	}
	slices.Sort(heights)
	return heights
}
