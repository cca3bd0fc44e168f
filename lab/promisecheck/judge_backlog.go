//go:build linux

package main

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// unpostedBlocks is for a leader that does not say what it knows: the promised 64, and 20 in which to seal a batch and to hear of a block.
	unpostedBlocks = protocol.FinalityDepth + 20
	// breakBlocks with no confirmation may hide a start or a rejoin, after which the batches are new.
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
		t.remarkOnOverload(fault.Span)
	}
}

// remarkOnOverload says what became of the fares that were first sent during one.
func (t *tapCourt) remarkOnOverload(span Span) {
	answers := map[protocol.Code]int{}
	chargedUnheard := 0
	for id, taps := range t.tapsOf {
		if first := taps[0]; first.Patience == surgePatience && first.overlaps(span) {
			answers[cmp.Or(first.Code, "confirmed")]++
			if !isVerdict(first.Code) && len(taps) == 1 && t.final.payment(id) != nil {
				chargedUnheard++
			}
		}
	}
	t.remark(overloadIsShed, "in the last, %v, and %d who left with no verdict were charged", answers, chargedUnheard)
}

// judgeUnposted requires that an honest sequencer does not confirm on and on, with no guarantee, while no fork takes a batch of its own.
// One that hears no base node can only go by its clock, so both the blocks and their time must have passed.
func (t *tapCourt) judgeUnposted() {
	postings := t.postingHeights()
	var unbrokenSince, lastStart time.Duration
	for i, tap := range t.firsts {
		if tap.Guaranteed {
			continue
		}
		censors := slices.ContainsFunc(t.Faults, func(f Fault) bool { return f.Name == "censor" && f.overlaps(tap.Span) })
		if censors || tap.Start < t.Upgraded || tap.End-lastStart > breakBlocks*t.params.BlockTime {
			unbrokenSince = tap.End
		}
		lastStart = max(lastStart, tap.Start)
		if old := t.knownToBeOld(i); old != nil && old.End >= unbrokenSince {
			t.check(noDoomedConfirmation, t.postedBetween(postings, t.tips.floor(old.Start).Height, tap), "it knew of 64 blocks with nothing posted",
				"after %v: %v", old.Span, t.tell(t.Requests[tap.Request].ID))
		}
		earlier := tap.Start - time.Duration(unpostedBlocks)*t.params.BlockTime
		from := min(t.tips.floor(tap.Start).Height.Minus(unpostedBlocks), t.tips.floor(earlier).Height)
		if earlier < unbrokenSince || from < t.tips.ceiling(unbrokenSince).Height {
			continue
		}
		t.check(noDoomedConfirmation, t.postedBetween(postings, from, tap), "it went on with nothing posted", "since block %d: %v", from, t.tell(t.Requests[tap.Request].ID))
	}
}

func (t *tapCourt) postedBetween(postings []protocol.Height, from protocol.Height, tap *Tap) bool {
	next, _ := slices.BinarySearch(postings, from)
	return next < len(postings) && postings[next] <= t.tips.ceiling(tap.End).Height
}

// knownToBeOld returns the last fare whose batch was 64 blocks old when the leader took a later one, by the heights that it gave
// itself, or nil if there is none. A fare is sealed at the next block. One leader must have answered before, between and after.
func (t *tapCourt) knownToBeOld(later int) *Tap {
	tap := t.firsts[later]
	known := t.Knowledge
	before := sort.Search(len(known), func(i int) bool { return known[i].End >= tap.Start }) - 1
	after := before + 1
	for after < len(known) && known[after].Start <= tap.End {
		after++
	}
	if before < 0 || after == len(known) || known[after].Term != known[before].Term {
		return nil
	}
	then := before
	for then >= 0 && known[then].Term == known[before].Term && known[then].Height+1+protocol.FinalityDepth > known[before].Height {
		then--
	}
	if then < 0 || known[then].Term != known[before].Term {
		return nil
	}
	for i := sort.Search(later, func(i int) bool { return t.firsts[i].End >= known[then].Start }) - 1; i >= 0; i-- {
		if old := t.firsts[i]; t.Requests[old.Request].Story == "fare" {
			return old
		}
	}
	return nil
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
