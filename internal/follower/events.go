package follower

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/follower/history"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Filter holds the keys whose events a subscriber wants. If it is empty, that is
// every event but those of payments made at gates.
type Filter map[protocol.Key]bool

func (f Filter) wants(r *history.Record) bool {
	if len(f) == 0 {
		return r.Queued || r.Kind != protocol.KindPay
	}
	return f[r.From] || f[r.To] || r.Covered && f[protocol.FloatKey]
}

// Page is the next events after a cursor.
type Page struct {
	*kestrelv1.WatchResponse
	CaughtUp bool // there are no more until Progress is outdated
}

// Events returns the page after a cursor, or a cursor for now if that is empty.
// It looks at no more than limit records and blocks. The Core keeps nothing for a
// subscriber: a connected one is served exactly as one that comes back a week
// and ten reorgs later.
func (c *Core) Events(after string, filter Filter, limit uint64) (Page, error) {
	return readTip(c, func() (Page, error) {
		p := &pager{
			history: c.history,
			params:  &c.genesis.Params,
			filter:  filter,
			budget:  limit,
			page:    Page{WatchResponse: &kestrelv1.WatchResponse{}},
		}
		err := c.place(p, after)
		for err == nil && p.budget > 0 && !p.page.CaughtUp {
			err = p.step(c.tip.Height)
		}
		p.at.fork = c.tip.Fork
		p.at.height = p.block.Height
		p.at.block = p.block.Hash
		p.page.Height = uint64(p.at.height)
		p.page.Cursor = p.at.encode(c.genesis.Chain)
		return p.page, err
	})
}

// EventsAt returns a page with only a cursor, after which come the events from a time on.
func (c *Core) EventsAt(timeMs uint64) (Page, error) {
	return readTip(c, func() (Page, error) {
		boundary, err := c.boundaryAt(timeMs)
		if err != nil {
			return Page{}, fmt.Errorf("finding the block of a time: %w", err)
		}
		height := boundary.Last
		final := c.genesis.Params.Eligible(height) // the blocks above it become final after that time
		if err := c.needAfter(final); err != nil {
			return Page{}, err
		}
		block, err := c.history.BlockAt(height)
		at := cursor{fork: c.tip.Fork, height: height, block: block.Hash, delivered: block.Records, final: final}
		start := &kestrelv1.WatchResponse{Height: uint64(height), Cursor: at.encode(c.genesis.Chain), FromMs: &timeMs}
		return Page{WatchResponse: start}, err // as it is: its code and text reach the subscriber
	})
}

// place puts a pager where a cursor says.
func (c *Core) place(p *pager, text string) (err error) {
	if text == "" {
		p.at.final = c.settled.Height
		return p.skipTo(c.tip.Height)
	}
	p.at, err = decodeCursor(c.genesis.Chain, text)
	if err != nil {
		return err
	}
	if from := c.syncedFrom; from != nil && (p.at.final < from.Height || p.at.height <= from.Height) {
		return c.incomplete()
	}
	if p.at.final < c.history.Floor().Height {
		return c.pruned()
	}
	// Only a follower that has got as far as the cursor can call its block an orphan.
	// A later fork matters only while it could reach that block: the base chain may have lost it.
	mayBeReplaced := c.tip.Height < p.at.height+c.genesis.Params.Depths.Reorg
	if p.at.fork > c.tip.Fork && mayBeReplaced || p.at.height > c.tip.Height {
		return protocol.Unavailable.With("the cursor is ahead of this follower, which is at block %d", c.tip.Height)
	}
	var known bool
	p.block, known, err = c.history.FindBlock(p.at.block)
	if err != nil {
		return fmt.Errorf("finding the cursor's block: %w", err)
	}
	if known {
		if p.block.Height != p.at.height || p.at.delivered > p.block.Records {
			return errBadCursor
		}
		if p.block.Height <= c.history.Floor().Height && p.at.delivered < p.block.Records {
			return c.pruned()
		}
		return nil
	}
	// The fork is unknown, but cannot have begun below these blocks.
	sound := max(p.at.height.Minus(p.params.Depths.Reorg), p.at.final+protocol.Height(min(p.at.finalDelivered, 1)))
	p.page.VoidAbove = new(uint64(sound))
	p.budget = 0 // a message of its own, so that nobody can handle the events first
	return p.skipTo(sound)
}

// pager walks a cursor through the tree of blocks: down from an orphan to the
// current chain, and then up to the tip.
type pager struct {
	history *history.History
	params  *protocol.Params
	filter  Filter
	budget  uint64

	at    cursor
	block history.Block // the one that at is in
	page  Page
}

func (p *pager) step(tip protocol.Height) error {
	onBranch, err := p.history.OnBranch(&p.block)
	switch {
	case err != nil:
		return fmt.Errorf("finding block %d on the branch: %w", p.block.Height, err)
	case !onBranch:
		return p.retract()
	case p.at.delivered < p.block.Records:
		return p.deliver(&p.block, &p.at.delivered, func(*history.Record) bool { return true })
	case p.at.final < p.params.Eligible(p.block.Height):
		return p.finalize()
	case p.block.Height < tip:
		p.budget--
		p.at.delivered = 0
		p.block, err = p.history.BlockAt(p.block.Height + 1)
		return err // as it is: its code and text reach the subscriber
	}
	p.page.CaughtUp = true
	return nil
}

// skipTo counts everything up to and in a block of the current chain as delivered.
func (p *pager) skipTo(height protocol.Height) (err error) {
	p.block, err = p.history.BlockAt(height)
	p.at.delivered = p.block.Records
	return err // as it is: its code and text reach the subscriber
}

// retract takes back what was delivered of an orphan, newest first, and then steps
// down to its parent. The log has that too, since it never skips a block.
func (p *pager) retract() error {
	if p.block.Height <= p.history.Floor().Height+1 && p.history.Floor().Height > 0 {
		return protocol.Pruned.With("the cursor is on a fork that is older than this follower keeps")
	}
	if p.at.delivered == 0 {
		parent, known, err := p.history.FindBlock(p.block.Parent)
		if err == nil && !known {
			err = history.ErrDamaged
		}
		p.block = parent
		p.at.delivered = parent.Records
		p.budget--
		return err
	}
	count := min(p.at.delivered, p.budget)
	p.at.delivered -= count
	p.budget -= count
	records, err := p.history.Records(&p.block, p.at.delivered, count)
	for i := range slices.Backward(records) {
		if p.filter.wants(&records[i]) {
			p.page.Events = append(p.page.Events, revert(p.params, &records[i]))
		}
	}
	if err != nil {
		return fmt.Errorf("reading the records of orphaned block %d: %w", p.block.Height, err)
	}
	return nil
}

// finalize announces the receipts of the next block that has become final.
func (p *pager) finalize() error {
	block, err := p.history.BlockAt(p.at.final + 1)
	if err != nil {
		return err // as it is: its code and text reach the subscriber
	}
	if p.at.finalDelivered < block.Records {
		return p.deliver(&block, &p.at.finalDelivered, func(r *history.Record) bool { return r.Step == history.Executed })
	}
	p.at.final = block.Height
	p.at.finalDelivered = 0
	p.budget--
	return nil
}

// deliver describes the next records of a block, as they stand at the cursor's height.
func (p *pager) deliver(block *history.Block, delivered *uint64, wanted func(*history.Record) bool) error {
	count := min(block.Records-*delivered, p.budget)
	records, err := p.history.Records(block, *delivered, count)
	*delivered += count
	p.budget -= count
	for i := range records {
		if r := &records[i]; wanted(r) && p.filter.wants(r) {
			p.page.Events = append(p.page.Events, describe(p.params, r, p.block.Height))
		}
	}
	if err != nil {
		return fmt.Errorf("reading the records of block %d: %w", block.Height, err)
	}
	return nil
}
