package sequencer

import (
	"context"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// survey finds the block of each pending batch that is posted, and what ran ahead of it. The view must hold the inbox's latest batch.
// Headers say all that, unless one block may hold both a batch and a fallback.
func (l *leader) survey(ctx context.Context, chain *fork, view *machine.View) (*machine.Survey, error) {
	tip := chain.tip
	fixed, err := chain.header(ctx, tip.Height.Minus(l.params.Depths.Reorg))
	if err != nil {
		return nil, err
	}
	read := map[protocol.Hash][]machine.Landing{}
	blocks := [][]machine.Landing{{landingAfter(tip, tip.Height+1)}}
	for top := tip; top.Inbox.Batch.Number > view.Final.Number; {
		holder, parent, err := chain.holderOf(ctx, top.Inbox.Batch.Number, top)
		if err != nil {
			return nil, err
		}
		landings := []machine.Landing{landingAfter(parent, holder.Height)}
		if parent.Inbox.Clock < l.params.Overdue(holder.Height) && parent.Inbox.Processed < holder.Inbox.Processed {
			landings, err = l.readLandings(ctx, chain, holder, landings[0])
			if err != nil {
				return nil, err
			}
			read[holder.Hash()] = landings
		}
		blocks = append(blocks, landings)
		top = parent
	}
	l.lateBlocks = read
	slices.Reverse(blocks)
	return &machine.Survey{
		Tip:        machine.TipOf(tip),
		Landings:   slices.Concat(blocks...),
		FixedClock: fixed.Inbox.Clock,
		Settled:    tip.Settled,
		Salt:       l.salt(),
	}, nil
}

// landingAfter is for the first batch that follows a block.
func landingAfter(header *protocol.Header, height protocol.Height) machine.Landing {
	inbox := &header.Inbox
	return machine.Landing{Batch: inbox.Batch.Number + 1, Height: height, Lead: machine.Lead{Clock: inbox.Clock, BatchClock: inbox.BatchClock}}
}

// readLandings takes the landing that a block's first batch has, unless a fallback comes before it.
func (l *leader) readLandings(ctx context.Context, chain *fork, holder *protocol.Header, next machine.Landing) (landings []machine.Landing, err error) {
	if known := l.lateBlocks[holder.Hash()]; known != nil {
		return known, nil
	}
	block, err := chain.block(ctx, holder)
	if err != nil {
		return nil, err
	}
	for _, tx := range block.Txs {
		if tx.IsFallback() {
			next.Lead.Clock = max(next.Lead.Clock, tx.Clock)
		} else if tx.Batch != nil {
			if len(landings) == 0 || landings[len(landings)-1].Lead != next.Lead {
				landings = append(landings, next)
			}
			next.Batch++
		}
	}
	return landings, nil
}
