package chain

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/probe"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// item is a transaction in the mempool.
type item struct {
	tx      *protocol.Tx
	arrival uint64          // orders all the items of a mempool
	expiry  protocol.Height // the last block that could take it
	until   protocol.Height // the last block after which it may wait on, if it is early
	orphan  bool            // it is offered by a reorg, and may be in one of the blocks that stay
	gone    bool            // it has had its answer, and its line has yet to drop it
}

// owner is whom a transaction counts against.
type owner struct {
	kind   protocol.Kind
	key    protocol.Key          // of a request
	burner protocol.AccountIndex // of a claim
}

func ownerOf(tx *protocol.Tx) owner {
	switch {
	case tx.Request != nil:
		return owner{kind: tx.Kind, key: tx.Request.From}
	case tx.Claim != nil:
		return owner{kind: tx.Kind, burner: tx.Claim.Burn.Sender}
	}
	return owner{kind: tx.Kind}
}

func claimsAnExit(tx *protocol.Tx) bool { return tx.Claim != nil && tx.Claim.Burn.Exit }

// line is one owner's waiting transactions, oldest first. But the claims of exits go before
// other claims, and batches go by number.
//
// Invariant: between commands, account and turn are what locate would find at the tip. A snapshot
// holds neither, so otherwise a node that read one would make other blocks than its peers (A1).
type line struct {
	owner   owner
	items   []*item
	account protocol.AccountIndex // of the owner, in a lane that goes by turns
	turn    protocol.Height
	at      int // in its lane's heap
}

// locate finds the owner's account and its turn, as a new line or a reorg calls for.
func (l *line) locate(tip *bridge.Bridge) {
	switch {
	case l.owner.kind == protocol.KindClaim:
		l.account = l.owner.burner
	case l.owner.kind.OnRollup() || l.owner.kind == protocol.KindExit:
		index, opened := tip.Index(&l.owner.key)
		if !opened { // a reorg took its deposit, and the next block that reaches it refuses it
			index = protocol.MaxAccounts
		}
		l.account = index
	}
	l.readTurn(tip)
}

func (l *line) readTurn(tip *bridge.Bridge) {
	switch {
	case l.owner.kind == protocol.KindClaim:
		l.turn = tip.ActivityAt(l.account).ClaimTurn
	case l.owner.kind.OnRollup():
		l.turn = tip.ActivityAt(l.account).ForcedTurn
	case l.owner.kind == protocol.KindExit:
		l.turn = tip.ActivityAt(l.account).Turn
	}
}

// priority orders a lane, lowest first. No two of its items have the same.
type priority struct {
	round int // the place in its own line: everyone's first goes before anyone's second
	turn  protocol.Height
	tie   uint64
}

func (p priority) before(q priority) bool {
	switch {
	case p.round != q.round:
		return p.round < q.round
	case p.turn != q.turn:
		return p.turn < q.turn
	}
	return p.tie < q.tie
}

// placeFor returns where in the line a new transaction would go.
func (l *line) placeFor(tx *protocol.Tx) int {
	switch {
	case claimsAnExit(tx):
		return sort.Search(len(l.items), func(i int) bool { return !claimsAnExit(l.items[i].tx) })
	case tx.Batch != nil:
		return sort.Search(len(l.items), func(i int) bool { return l.items[i].tx.Batch.Parent.Number > tx.Batch.Parent.Number })
	}
	return len(l.items)
}

// priorityOf returns the priority of an item that is, or would be, at a place in the line.
func (l *line) priorityOf(it *item, place int) priority {
	p := priority{round: place, turn: l.turn}
	switch kind := l.owner.kind; {
	case l.account == protocol.MaxAccounts: // nobody's, and there may be many such
		p.tie = 1<<63 | it.arrival
	case kind == protocol.KindClaim || kind == protocol.KindExit || kind == protocol.KindBurn:
		p.tie = 2 * uint64(l.account)
	case kind == protocol.KindPay:
		p.tie = 2*uint64(l.account) + 1
	default:
		p.tie = it.arrival
	}
	return p
}

func (l *line) last() priority {
	place := len(l.items) - 1
	return l.priorityOf(l.items[place], place)
}

// lane is the waiting transactions of one share of a block.
type lane struct {
	lines   probe.Map[owner, *line]
	worst   worstFirst
	count   int
	soonest protocol.Height // no item expires before this
}

func (l *lane) push(to *line, it *item) {
	to.items = slices.Insert(to.items, to.placeFor(it.tx), it)
	l.count++
	l.soonest = min(l.soonest, it.expiry)
	if len(to.items) > 1 {
		heap.Fix(&l.worst, to.at)
		return
	}
	l.lines.Set(to.owner, to)
	heap.Push(&l.worst, to)
}

// popLast takes the last item of a line.
func (l *lane) popLast(from *line) *item {
	last := len(from.items) - 1
	it := from.items[last]
	l.count--
	if last == 0 {
		heap.Remove(&l.worst, from.at)
		l.lines.Delete(from.owner)
	}
	from.items = slices.Delete(from.items, last, last+1)
	if last > 0 {
		heap.Fix(&l.worst, from.at)
	}
	return it
}

// tidy drops the items that are gone, and orders the lines by their turns at the tip.
func (l *lane) tidy(tip *bridge.Bridge) {
	l.count = 0
	l.worst = slices.DeleteFunc(l.worst, func(line *line) bool {
		line.items = slices.DeleteFunc(line.items, func(it *item) bool { return it.gone })
		if len(line.items) == 0 {
			l.lines.Delete(line.owner)
			return true
		}
		if cap(line.items) > 4*len(line.items) { // or lines that were once long would add up
			line.items = slices.Clone(line.items)
		}
		l.count += len(line.items)
		if line.account == protocol.MaxAccounts { // a block may have opened it again
			line.locate(tip)
		}
		line.readTurn(tip)
		return false
	})
	for at, line := range l.worst {
		line.at = at
	}
	heap.Init(&l.worst)
}

// all yields the items in no particular order.
func (l *lane) all(yield func(*item) bool) {
	for _, line := range l.worst {
		for _, it := range line.items {
			if !yield(it) {
				return
			}
		}
	}
}

// byPriority yields the items, best first, and at most perLine of each line.
func (l *lane) byPriority(perLine int) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		heads := make(bestFirst, len(l.worst))
		for i, line := range l.worst {
			heads[i] = head{line: line, priority: line.priorityOf(line.items[0], 0)}
		}
		heap.Init(&heads)
		for len(heads) > 0 {
			line := heads[0].line
			place := heads[0].priority.round
			if !yield(line.items[place]) {
				return
			}
			place++
			if place == min(perLine, len(line.items)) {
				heap.Pop(&heads)
				continue
			}
			heads[0].priority = line.priorityOf(line.items[place], place)
			heap.Fix(&heads, 0)
		}
	}
}

func byArrival(a, b *item) int { return cmp.Compare(a.arrival, b.arrival) }

// worstFirst is a heap of lines, by the priority of each one's last item.
type worstFirst []*line

func (h worstFirst) Len() int           { return len(h) }
func (h worstFirst) Less(i, j int) bool { return h[j].last().before(h[i].last()) }

func (h worstFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].at = i
	h[j].at = j
}

func (h *worstFirst) Push(added any) {
	line := added.(*line)
	line.at = len(*h)
	*h = append(*h, line)
}

func (h *worstFirst) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// head is the best item of a line that has not been yielded yet.
type head struct {
	line     *line
	priority priority
}

// bestFirst is a heap of heads. Nothing is ever pushed on it.
type bestFirst []head

func (h bestFirst) Len() int           { return len(h) }
func (h bestFirst) Less(i, j int) bool { return h[i].priority.before(h[j].priority) }
func (h bestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *bestFirst) Push(added any)    { *h = append(*h, added.(head)) }

func (h *bestFirst) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
