package lockout

import (
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Stage is one of the four waits of an exit.
type Stage int

const (
	Queued    Stage = iota // from the rider's start until a block takes her exit
	Processed              // until a batch or a fallback reaches it
	Final                  // until a header records its burn
	Paid                   // until a block takes its claim
	Stages
)

// Never is the length of a stage that did not end.
const Never protocol.Height = 1<<32 - 1

// Bounds returns P9's limit for each stage, in blocks.
func Bounds(params *protocol.Params, accounts int) [Stages]protocol.Height {
	turns := func(share uint32) protocol.Height { return protocol.Height((accounts+int(share)-1)/int(share)) + 2 }
	return [Stages]protocol.Height{
		Queued:    turns(params.Space.Exits),
		Processed: params.Deadline,
		Final:     protocol.FinalityDepth,
		Paid:      turns(params.Space.Claims),
	}
}

// Journey is one victim's way out, as the chain shows it.
type Journey struct {
	Started protocol.Height
	Ended   [Stages]protocol.Height // the block that ended each stage on the final fork, or 0
	// Took is each stage's length in blocks. If the reorg started one again, it is
	// the longer of the two parts.
	Took     [Stages]protocol.Height
	Unwound  bool // the reorg dropped her exit
	Claimed  protocol.Amount
	LastCall bool // nobody posted a fallback for her
}

// journeys follows each victim through the final fork. The reorg, which ended at
// reorgedAt and removed orphaned, comes before any victim's exit is processed.
func journeys(blocks, orphaned []Block, started []protocol.Height, reorgedAt protocol.Height) []Journey {
	all := make([]Journey, len(started))
	dropped := make([]protocol.Height, len(started))
	for _, block := range orphaned {
		for _, victim := range block.exits {
			dropped[victim] = block.Height
		}
	}
	for _, block := range blocks {
		for _, victim := range block.exits {
			if all[victim].Ended[Queued] == 0 {
				all[victim].Ended[Queued] = block.Height
			}
		}
		for _, claim := range block.claims {
			all[claim.victim].Ended[Paid] = block.Height
			all[claim.victim].Claimed += claim.amount
		}
	}
	for victim := range all {
		j := &all[victim]
		j.Started = started[victim]
		j.Unwound = dropped[victim] != 0
		if queued := j.Ended[Queued]; queued != 0 {
			j.Ended[Processed] = firstBlock(blocks, func(b *Block) bool { return b.Inbox.Clock >= queued })
			j.Ended[Final] = firstBlock(blocks, func(b *Block) bool { return b.Settled.Clock >= queued })
			j.LastCall = blocks[j.Ended[Processed]].LastCalls > 0
		}
		j.measure(dropped[victim], reorgedAt)
	}
	return all
}

func (j *Journey) measure(dropped, reorgedAt protocol.Height) {
	from := j.Started
	for stage, ended := range j.Ended {
		j.Took[stage] = Never
		if ended != 0 {
			j.Took[stage] = ended.Minus(from)
		}
		from = ended
	}
	if queued := j.Ended[Queued]; j.Started <= reorgedAt && reorgedAt < queued {
		firstEnded := reorgedAt
		if dropped != 0 {
			firstEnded = dropped
		}
		j.Took[Queued] = max(firstEnded.Minus(j.Started), queued-reorgedAt)
	}
}

// firstBlock returns the lowest height of which reached is true, or 0. Once true it must stay so.
func firstBlock(blocks []Block, reached func(*Block) bool) protocol.Height {
	height := sort.Search(len(blocks), func(i int) bool { return reached(&blocks[i]) })
	if height == len(blocks) {
		return 0
	}
	return protocol.Height(height)
}
