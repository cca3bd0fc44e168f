//go:build linux

package main

import (
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The sequencer answers from the newest fork that it has heard of, with its own later batches on top. A fallback on
// that fork may have run entries ahead of those batches, or not, unlike on the fork that won. Then other payments fail,
// and balances and positions differ. So an answer that the final order does not bear out is put to those forks (journal/incidents/701).

// order is a ledger, and the positions in it between which the sequencer was during a call.
type order struct {
	*ledger
	from, to protocol.Position
}

// appeal is an answer that the final order does not bear out.
type appeal struct {
	final       order
	least, most Tip
	isTrueOf    func(order) bool
	conclude    func(held bool)
	held        bool
}

// checkOnItsFork is check, for an answer that must have been true of a fork that the sequencer can have been on.
func (t *tapCourt) checkOnItsFork(p promise, span Span, isTrueOf func(order) bool, way, format string, arguments ...any) {
	a := &appeal{
		final:    order{ledger: t.final, from: t.executed.floor(span.Start), to: t.executed.ceiling(span.End)},
		isTrueOf: isTrueOf,
		conclude: func(held bool) { t.check(p, held, way, format, arguments...) },
	}
	if isTrueOf(a.final) {
		a.conclude(true)
		return
	}
	a.least = t.tips.floor(t.lastSurelyHeard(span.Start))
	a.most = t.tips.ceiling(span.End)
	if !slices.ContainsFunc(t.upsets, func(upset protocol.Height) bool { return upset+protocol.MaxReorgDepth >= a.least.Height }) {
		a.conclude(false) // with no fallback, every fork has one order
		return
	}
	t.appeals = append(t.appeals, a)
}

// lastSurelyHeard returns when the sequencer's news of the chain dates from, at the earliest. After 64 block times with none it is unsure.
func (t *tapCourt) lastSurelyHeard(at time.Duration) time.Duration {
	return at - time.Duration(protocol.FinalityDepth)*t.params.BlockTime
}

// judgeAppeals replays every fork again, if it must.
func (t *tapCourt) judgeAppeals(genesis *protocol.Genesis, winner []protocol.Hash) {
	if len(t.appeals) == 0 {
		return
	}
	var batches []*protocol.Batch
	for _, hash := range winner {
		for _, tx := range t.blocks[hash].Txs {
			if tx.Batch != nil {
				batches = append(batches, tx.Batch)
			}
		}
	}
	t.walkForks(t.newModel(genesis, new(verdicts)), winner, func(l *ledger, _ int) {
		tip := tipOf(&l.header)
		ahead := sync.OnceValue(func() *ledger { return outlook(l, batches) })
		for _, a := range t.appeals {
			if !a.held && a.least.compare(tip) <= 0 && tip.compare(a.most) <= 0 {
				call, possible := a.final.on(ahead())
				a.held = possible && a.isTrueOf(call)
			}
		}
	})
	upheld := 0
	for _, a := range t.appeals {
		a.conclude(a.held)
		if a.held {
			upheld++
		}
	}
	t.remark(confirmedBalance, "%d of the sequencer's answers were true only of a fork that lost", upheld)
}

// outlook returns a fork with the batches that it lacks, up to where they need an entry that it has not fixed.
// A sequencer that has got so far has heard of a later tip. And forks number their accounts alike only by fixed entries.
func outlook(l *ledger, batches []*protocol.Batch) *ledger {
	ahead := l.clone()
	fixed := l.header.Height.Minus(protocol.MaxReorgDepth)
	for _, batch := range batches[min(int(l.header.Inbox.Batch.Number), len(batches)):] {
		for _, op := range batch.Ops.All() {
			if op.Kind == protocol.KindAdvance && op.Clock > fixed {
				return ahead
			}
			ahead.runOp(op)
		}
	}
	return ahead
}

// on brackets a call by the same requests in another ledger. It fails if that lacks what was confirmed before the call.
func (final order) on(other *ledger) (call order, possible bool) {
	find := func(position protocol.Position) *receipt {
		if position >= protocol.Position(len(final.receipts)) {
			return nil
		}
		wanted := final.receipts[position]
		runs := other.receiptsOf(wanted.id)
		if i := slices.Index(final.receiptsOf(wanted.id), wanted); i < len(runs) {
			return runs[i]
		}
		return nil
	}
	call = order{ledger: other, to: protocol.Position(len(other.receipts))}
	if final.from > 0 {
		first := find(final.from - 1)
		if first == nil {
			return call, false
		}
		call.from = first.position + 1
	}
	if last := find(final.to); last != nil {
		call.to = last.position
	}
	return call, true
}
