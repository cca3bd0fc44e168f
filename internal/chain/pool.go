package chain

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// poolBlocks bounds each lane of the pool, in blocks' worth of transactions.
	poolBlocks = 8
	// firstBlocks is further room, open only to each account's first waiting burn
	// or deposit. The operator holds every rider's old payments, and could otherwise
	// keep the lane full of them so that no exit got in (P5). And one cent is enough
	// to sign any number of deposits, of which a block will refuse all but one.
	firstBlocks = 8
	// claimsPerBurn bounds the rival claims that may wait for one burn.
	claimsPerBurn = 4
	// patience is how many blocks a transaction that came too early may wait.
	// It outlasts a full pool, so a batch is not dropped while its parent waits.
	patience protocol.Height = 2 * poolBlocks
)

// pool holds waiting transactions, oldest first.
type pool struct {
	space *protocol.Space
	items []item

	ids        map[protocol.Hash]bool
	lanes      [bridge.Lanes]int
	batchBytes int
	owners     map[owner]int
}

type item struct {
	tx    *protocol.Tx
	until protocol.Height // the last block after which it may wait on, if it is early
}

// owner is whom a forced request, a deposit or a claim counts against.
type owner struct {
	kind protocol.Kind
	key  protocol.Key
	burn protocol.BurnIndex
}

func newPool(space *protocol.Space) *pool {
	return &pool{space: space, ids: map[protocol.Hash]bool{}, owners: map[owner]int{}}
}

// ownerOf returns a transaction's owner and that owner's limit, or 0 for none.
func (p *pool) ownerOf(tx *protocol.Tx) (owner, int) {
	switch {
	case tx.Kind.OnRollup():
		return owner{kind: tx.Kind, key: tx.Request.From}, poolBlocks * int(p.space.ForcedPerAccount)
	case tx.Kind == protocol.KindDeposit: // a bank may fill its lane, but not the room for first ones
		return owner{kind: tx.Kind, key: tx.Request.From}, math.MaxInt
	case tx.Claim != nil:
		return owner{kind: tx.Kind, burn: tx.Claim.Index}, claimsPerBurn
	}
	return owner{}, 0
}

// admit adds a new transaction, within the limits.
func (p *pool) admit(tx *protocol.Tx, tip protocol.Height) error {
	lane, share := bridge.LaneOf(tx, p.space)
	owner, limit := p.ownerOf(tx)
	room := poolBlocks
	if (tx.Kind == protocol.KindBurn || tx.Kind == protocol.KindDeposit) && p.owners[owner] == 0 {
		room += firstBlocks
	}
	switch {
	case p.lanes[lane] >= room*share, tx.Batch != nil && p.batchBytes >= poolBlocks*int(p.space.BatchBytes):
		return protocol.Busy.With("%d blocks' worth of this kind of transaction are waiting", room)
	case limit > 0 && p.owners[owner] >= limit:
		return protocol.QuotaExceeded.With("%d like it are waiting", limit)
	}
	var until protocol.Height
	if tx.Batch != nil { // it may have overtaken its parent on the way here
		until = tip + patience
	}
	p.add(item{tx, until})
	return nil
}

func (p *pool) add(items ...item) {
	for _, it := range items {
		if !p.ids[it.tx.ID] {
			p.items = append(p.items, it)
			p.ids[it.tx.ID] = true
			p.count(it.tx, 1)
		}
	}
}

// putFirst adds items ahead of those that wait, and in place of any copies among them.
func (p *pool) putFirst(items []item) {
	if len(items) > 0 {
		waiting := p.items
		*p = *newPool(p.space)
		p.add(items...)
		p.add(waiting...)
	}
}

func (p *pool) count(tx *protocol.Tx, change int) {
	lane, _ := bridge.LaneOf(tx, p.space)
	p.lanes[lane] += change
	if tx.Batch != nil {
		p.batchBytes += change * len(tx.Encoded)
	}
	if owner, limit := p.ownerOf(tx); limit > 0 {
		if p.owners[owner] += change; p.owners[owner] == 0 {
			delete(p.owners, owner)
		}
	}
}

// drain offers the draft every transaction, keeps those that a later block may
// take, and returns the results of the rest.
func (p *pool) drain(tip *bridge.Bridge, draft *bridge.Draft) (results []Result) {
	p.items = offer(p.items, tip, draft, func(tx *protocol.Tx, result Result) {
		results = append(results, result)
		delete(p.ids, tx.ID)
		p.count(tx, -1)
	})
	return results
}

// offer gives the draft every item, and returns those that a later block may take.
func offer(items []item, tip *bridge.Bridge, draft *bridge.Draft, answer func(*protocol.Tx, Result)) (kept []item) {
	height := tip.Head().Height
	for _, it := range inMiningOrder(items) {
		// A reorg may have mined it from among the orphans while it waited here.
		if inclusion, found := tip.Find(it.tx); found {
			answer(it.tx, Result{ID: it.tx.ID, Inclusion: inclusion})
			continue
		}
		err := draft.Add(it.tx)
		switch code := protocol.CodeOf(err); {
		case err == nil:
			inclusion, _ := tip.Find(it.tx) // for its place in the queue, if it has one
			inclusion.Height = height
			answer(it.tx, Result{ID: it.tx.ID, Inclusion: inclusion})
		case code.Class() == protocol.TryAgain || code.Early() && height <= it.until:
			kept = append(kept, it)
		default:
			answer(it.tx, Result{ID: it.tx.ID, Err: err})
		}
	}
	return kept
}

// inMiningOrder puts sequencer batches first, parents before children, so that
// a fallback does not needlessly void a batch that is ready for the same block.
// Everything else stays oldest first.
func inMiningOrder(items []item) []item {
	var batches []item
	ordered := make([]item, 0, len(items))
	for _, it := range items {
		if it.tx.Batch != nil {
			batches = append(batches, it)
		} else {
			ordered = append(ordered, it)
		}
	}
	slices.SortStableFunc(batches, func(a, b item) int {
		return cmp.Compare(a.tx.Batch.Parent.Number, b.tx.Batch.Parent.Number)
	})
	return slices.Insert(ordered, 0, batches...)
}
