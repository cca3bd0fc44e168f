package chain

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/probe"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// mempoolBlocks bounds each lane of the mempool, in blocks' worth of transactions.
	mempoolBlocks = 8
	// A wide lane holds only wideLaneBlocks, or wideLane transactions if that is more.
	// Making a block takes time for all that waits, and nobody's wait depends on how
	// much can: whoever is turned away sends again, and is as far ahead as before.
	wideLaneBlocks = 2
	wideLane       = 64 << 10
	// earlyBlocks is how long a transaction that came too early may wait. It
	// outlasts a full mempool, so a batch is not dropped while its parent waits.
	earlyBlocks protocol.Height = 2 * mempoolBlocks
)

var (
	errLaneFull    = protocol.Busy.With("the pool is full of transactions that go ahead of it")
	errLineFull    = protocol.QuotaExceeded.With("this account has %d blocks' quota waiting", mempoolBlocks)
	errNoAllowance = protocol.QuotaExceeded.With("this account has forced too many of this kind lately, and earns one more every %d blocks", bridge.ForcedRefill)
	errDismissed   = protocol.BadSignature.With("the key that signed the batch is no longer the sequencer's")
	errRivalClaim  = protocol.QuotaExceeded.With("another claim of this burn is waiting")
	errSuperseded  = protocol.Superseded.With("another exit of this account, signed no earlier, is waiting")
)

// mempool holds the transactions that wait for a block, and decides who goes next.
//
// Each lane serves its owners round-robin, and in each round by their turns (see
// bridge.Activity). A full lane evicts what it would serve last, and refuses only what
// would come later still. So how long a rider waits depends on how many accounts there
// are, and not on how fast they send (P9). journal/decisions/048 has the argument.
type mempool struct {
	space *protocol.Space
	room  [bridge.Lanes]int
	lanes [bridge.Lanes]lane

	ids        probe.Map[protocol.Hash, struct{}]
	burns      probe.Map[protocol.BurnIndex, struct{}] // that have a claim waiting
	batchBytes int
	arrivals   uint64
}

func newMempool(space *protocol.Space) *mempool {
	p := &mempool{space: space}
	for i, share := range bridge.Shares(space) {
		p.room[i] = min(mempoolBlocks*share, max(wideLaneBlocks*share, wideLane))
	}
	return p
}

func (p *mempool) has(id protocol.Hash) bool { return p.ids.Has(id) }

// prefetch asks for the memory that says whether a transaction waits.
func (p *mempool) prefetch(tx *protocol.Tx) {
	p.ids.Prefetch(tx.ID)
	if tx.Claim != nil {
		p.burns.Prefetch(tx.Claim.Index)
	}
}

// placement is where a new item would go.
type placement struct {
	lane *lane
	line *line // not yet in the lane, if it is empty
	// The last item of displaced, if that is not nil, must make way, and be told why.
	displaced *line
	why       error
}

// place finds room for a new transaction within the limits, and changes nothing.
func (p *mempool) place(tx *protocol.Tx, tip *bridge.Bridge) (placement, error) {
	kind := bridge.LaneOf(tx.Kind)
	at := placement{lane: &p.lanes[kind], line: p.lineOf(tx, tip)}
	waiting := len(at.line.items)
	switch {
	case tx.Kind == protocol.KindExit && waiting > 0:
		if tx.Request.SignedAt() <= at.line.items[0].tx.Request.SignedAt() {
			return at, errSuperseded
		}
		at.displaced = at.line
		at.why = errSuperseded
	case tx.Kind.OnRollup() && waiting >= mempoolBlocks*int(p.space.ForcedPerAccount):
		return at, errLineFull
	case tx.Kind.OnRollup() && waiting >= tip.ActivityAt(at.line.account).Allowance(tx.Kind, tip.Head().Height):
		return at, errNoAllowance
	case tx.Claim != nil && p.isClaimed(tx.Claim.Index):
		return at, errRivalClaim
	case tx.Batch != nil && p.batchBytes >= p.batchRoom() && at.line.placeFor(tx) == waiting:
		return at, errLaneFull
	case at.lane.count >= p.room[kind]:
		worst := at.lane.worst[0]
		switch {
		case at.line.priorityOf(&item{tx: tx, arrival: p.arrivals}, waiting).before(worst.last()):
			at.displaced = worst
		case at.line.placeFor(tx) < waiting: // its own line's last would be served last
			at.displaced = at.line
		default:
			return at, errLaneFull
		}
		at.why = errLaneFull
	}
	return at, nil
}

// batchRoom bounds the bytes of all the waiting batches but the last.
func (p *mempool) batchRoom() int { return mempoolBlocks * int(p.space.BatchBytes) }

func (p *mempool) isClaimed(burn protocol.BurnIndex) bool { return p.burns.Has(burn) }

// lineOf returns the line of a transaction's owner, or a new one that is in no lane.
func (p *mempool) lineOf(tx *protocol.Tx, tip *bridge.Bridge) *line {
	owner := ownerOf(tx)
	found := p.lanes[bridge.LaneOf(tx.Kind)].lines.Get(owner)
	if found == nil {
		found = &line{owner: owner}
		found.locate(tip)
	}
	return found
}

// admit adds a new transaction, which may wait on through block until if it is early.
// It returns the results of those that had to make way.
func (p *mempool) admit(tx *protocol.Tx, until protocol.Height, tip *bridge.Bridge) (evicted []Result, err error) {
	at, err := p.place(tx, tip)
	if err != nil {
		return nil, err
	}
	evict := func(from *line, why error) {
		out := at.lane.popLast(from)
		p.release(out)
		evicted = append(evicted, Result{ID: out.tx.ID, Err: why})
	}
	if at.displaced != nil {
		evict(at.displaced, at.why)
	}
	p.add(at.line, item{tx: tx, expiry: tip.Expiry(tx), until: until})
	for tx.Batch != nil && p.batchBytes-len(at.line.items[len(at.line.items)-1].tx.Encoded) >= p.batchRoom() {
		evict(at.line, errLaneFull)
	}
	return evicted, nil
}

func (p *mempool) add(to *line, it item) {
	it.arrival = p.arrivals
	p.arrivals++
	p.lanes[bridge.LaneOf(it.tx.Kind)].push(to, &it)
	p.ids.Set(it.tx.ID, struct{}{})
	if it.tx.Claim != nil {
		p.burns.Set(it.tx.Claim.Index, struct{}{})
	}
	if it.tx.Batch != nil {
		p.batchBytes += len(it.tx.Encoded)
	}
}

// release stops counting an item.
func (p *mempool) release(it *item) {
	it.gone = true
	p.ids.Delete(it.tx.ID)
	if it.tx.Claim != nil {
		p.burns.Delete(it.tx.Claim.Index)
	}
	if it.tx.Batch != nil {
		p.batchBytes -= len(it.tx.Encoded)
	}
}

// drain fills a draft, and returns the results of all that leaves the mempool. Each lane needs tidying afterwards.
func (p *mempool) drain(c *Chain, draft *bridge.Draft, run parallel.Runner) (results []Result) {
	answer := p.answerInto(&results)
	chosen := p.choose(c, draft, run, answer)
	results = slices.Grow(results, len(chosen))
	c.offer(chosen, draft, answer)
	return results
}

// expireAll returns the results of what no block after this one can take. Each lane needs tidying afterwards.
func (p *mempool) expireAll(height protocol.Height) (results []Result) {
	answer := p.answerInto(&results)
	for kind := range p.lanes {
		p.expire(&p.lanes[kind], height, answer)
	}
	return results
}

// dismiss answers every waiting batch if the sequencer, who signed them all, has just been replaced.
// No block would take them, but they could keep the new one's out. Their lane needs tidying afterwards.
func (p *mempool) dismiss(sequencer protocol.Key, tip *bridge.Bridge) (results []Result) {
	if tip.Mandate().Sequencer == sequencer {
		return nil
	}
	answer := p.answerInto(&results)
	for _, it := range inArrivalOrder(p.lanes[bridge.LaneBatches].all, func(it *item) bool { return !it.gone }) {
		answer(it, Result{ID: it.tx.ID, Err: errDismissed})
	}
	return results
}

// answerInto returns a function that lets an item go, and adds its result to results.
func (p *mempool) answerInto(results *[]Result) func(*item, Result) {
	return func(it *item, result Result) {
		*results = append(*results, result)
		p.release(it)
	}
}

// choose returns what a block is to be offered. Priority decides only who gets a place:
// within the block, transactions keep the order in which they came. One that the block
// would refuse is answered at once, so that it takes nobody's place.
func (p *mempool) choose(c *Chain, draft *bridge.Draft, run parallel.Runner, answer func(*item, Result)) (chosen []*item) {
	var choices [bridge.Lanes]choice
	run(len(choices), func(kind int) { choices[kind] = p.chooseFrom(bridge.Lane(kind), c, draft, run) })
	for _, choice := range choices {
		chosen = append(chosen, choice.chosen...)
		for _, refused := range choice.refused {
			answer(refused.item, refused.result)
		}
	}
	slices.SortFunc(chosen, byArrival)
	return chosen
}

// choice is what one lane offers a block, and what it has found on the way that the block would refuse.
type choice struct {
	chosen  []*item
	refused []refusal
}

type refusal struct {
	item   *item
	result Result
}

// chooseFrom changes nothing, so the lanes may be gone through at the same time.
func (p *mempool) chooseFrom(kind bridge.Lane, c *Chain, draft *bridge.Draft, run parallel.Runner) (from choice) {
	if kind == bridge.LaneBatches { // which of them fit depends on their parents
		return choice{chosen: slices.Collect(p.lanes[kind].all)}
	}
	perLine := math.MaxInt
	if kind == bridge.LaneForced {
		perLine = int(p.space.ForcedPerAccount)
	}
	var next []*item // no more than there is room for, so that all may be checked at once
	for it := range p.lanes[kind].byPriority(perLine) {
		if len(from.chosen) == draft.Room(kind) {
			break
		}
		next = append(next, it)
		if len(from.chosen)+len(next) == draft.Room(kind) {
			from.check(next, c, draft, run)
			next = next[:0]
		}
	}
	from.check(next, c, draft, run)
	return from
}

// checksPerJob takes some hundreds of microseconds.
const checksPerJob = 1024

// check adds items to those that are chosen or refused, unless they are to wait.
func (from *choice) check(items []*item, c *Chain, draft *bridge.Draft, run parallel.Runner) {
	errs := make([]error, len(items))
	waits := make([]bool, len(items))
	run.Chunks(len(items), checksPerJob, func(first, end int) {
		for n, it := range items[first:end] {
			c.warmItems(items[first:end], n)
			result, wait := c.try(it, draft, draft.Precheck)
			errs[first+n] = result.Err
			waits[first+n] = wait
		}
	})
	for i, it := range items {
		switch {
		case waits[i]:
		case errs[i] != nil:
			from.refused = append(from.refused, refusal{item: it, result: Result{ID: it.tx.ID, Err: errs[i]}})
		default:
			from.chosen = append(from.chosen, it)
		}
	}
}

// warmItems is called before items[now] is put to the bridge. Each is three objects, found one through another.
func (c *Chain) warmItems(items []*item, now int) {
	for _, it := range warm.Due(items, now, 5) {
		warm.Object(it)
	}
	for _, it := range warm.Due(items, now, 4) {
		warm.Object(it.tx)
	}
	for _, it := range warm.Due(items, now, 3) {
		warm.Object(it.tx.Request)
		warm.Object(it.tx.Claim)
	}
	c.tip.Warm(now, len(items), func(i int) *protocol.Tx { return items[i].tx })
}

// expire answers what no block after this one can take. Otherwise a lane could be
// kept full of transactions that go ahead of a rider's and never use up their turns.
func (p *mempool) expire(lane *lane, height protocol.Height, answer func(*item, Result)) {
	if lane.soonest > height {
		return
	}
	lane.soonest = math.MaxUint64
	expired := inArrivalOrder(lane.all, func(it *item) bool {
		if it.expiry > height {
			lane.soonest = min(lane.soonest, it.expiry)
		}
		return it.expiry <= height && !it.gone
	})
	for _, it := range expired {
		code := protocol.Expired
		if it.tx.Claim != nil {
			code = protocol.StaleProof
		}
		answer(it, Result{ID: it.tx.ID, Err: code})
	}
}

// relocate follows a reorg, which may have changed any account's index or turn. It
// answers what was waiting here and has been mined from among the orphans, which would
// otherwise be mined again once the chain had forgotten its block.
func (p *mempool) relocate(c *Chain) (results []Result) {
	isMined := func(it *item) bool {
		_, mined := c.Find(it.tx)
		return mined
	}
	for kind := range p.lanes {
		lane := &p.lanes[kind]
		for _, line := range lane.worst {
			line.locate(c.tip)
		}
		for _, it := range inArrivalOrder(lane.all, isMined) {
			inclusion, _ := c.Find(it.tx)
			results = append(results, Result{ID: it.tx.ID, Inclusion: inclusion})
			p.release(it)
		}
		lane.tidy(c.tip)
	}
	return results
}

// inArrivalOrder returns the items that match, in an order that all replicas agree on.
func inArrivalOrder(items iter.Seq[*item], match func(*item) bool) (matched []*item) {
	for it := range items {
		if match(it) {
			matched = append(matched, it)
		}
	}
	slices.SortFunc(matched, byArrival)
	return matched
}

// items returns a copy of every item, in no particular order.
func (p *mempool) items() []item {
	items := make([]item, 0, p.ids.Len())
	for kind := range p.lanes {
		for it := range p.lanes[kind].all {
			items = append(items, *it)
		}
	}
	return items
}

func sortByArrival(items []item) []item {
	slices.SortFunc(items, func(a, b item) int { return byArrival(&a, &b) })
	return items
}

// try puts an item to a check, unless it is on the chain already: a reorg may be told
// to inject what an earlier block holds. It reports whether a later block may take it.
func (c *Chain) try(it *item, draft *bridge.Draft, check func(*protocol.Tx) error) (result Result, waits bool) {
	if it.orphan {
		if inclusion, found := c.Find(it.tx); found {
			return Result{ID: it.tx.ID, Inclusion: inclusion}, false
		}
	}
	err := check(it.tx)
	code := protocol.CodeOf(err)
	mayWaitEarly := code.Early() && draft.Head().Height <= it.until
	waits = err != nil && (code.Class() == protocol.TryAgain || mayWaitEarly)
	return Result{ID: it.tx.ID, Err: err}, waits
}

// offer gives the draft every item, and returns those that a later block may take.
func (c *Chain) offer(items []*item, draft *bridge.Draft, answer func(*item, Result)) (kept []*item) {
	head := draft.Head()
	// A batch that waits only for room keeps its descendants waiting, however long that
	// takes: a producer that gives batches little room must not break their chain.
	needRoom := map[protocol.Hash]bool{}
	var ownFallback protocol.Hash
	add := func(tx *protocol.Tx) error {
		if tx.ID == ownFallback {
			return nil
		}
		err := draft.Add(tx)
		if !errors.Is(err, protocol.SkipsOverdue) {
			return err
		}
		// The sequencer could not send this itself: by the time that it came, more might be overdue.
		fallback := draft.FallbackForLateBatch()
		if fallback == nil {
			return err
		}
		if err := draft.Add(fallback); err != nil {
			return err
		}
		ownFallback = fallback.ID
		return draft.Add(tx)
	}
	items = inMiningOrder(items)
	for n, it := range items {
		c.warmItems(items, n)
		for _, soon := range warm.Due(items, n, 1) {
			c.mempool.prefetch(soon.tx)
		}
		result, waits := c.try(it, draft, add)
		refusedBatch := it.tx.Batch != nil && result.Err != nil
		if refusedBatch && (errors.Is(result.Err, protocol.Busy) || needRoom[it.tx.Batch.Parent.ID]) {
			needRoom[it.tx.ID] = true
			waits = true
		}
		if waits {
			kept = append(kept, it)
			continue
		}
		if result.Err == nil && result.Inclusion.Height == 0 {
			result.Inclusion.Height = head.Height
			if it.tx.Kind.Queued() {
				result.Inclusion.QueueIndex = head.Queue.Length - 1
			}
		}
		answer(it, result)
	}
	return kept
}

// inMiningOrder puts sequencer batches first, parents before children, so that
// a fallback does not needlessly overtake a batch that is ready for the same block.
// Everything else keeps its order.
func inMiningOrder(items []*item) []*item {
	var batches []*item
	ordered := make([]*item, 0, len(items))
	for _, it := range items {
		if it.tx.Batch != nil {
			batches = append(batches, it)
		} else {
			ordered = append(ordered, it)
		}
	}
	slices.SortStableFunc(batches, func(a, b *item) int {
		return cmp.Compare(a.tx.Batch.Parent.Number, b.tx.Batch.Parent.Number)
	})
	return slices.Insert(ordered, 0, batches...)
}
