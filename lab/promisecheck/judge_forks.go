//go:build linux

package main

import (
	"math"
	"slices"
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

	tried map[protocol.Inbox]bool
	held  bool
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
	a.tried = map[protocol.Inbox]bool{}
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
		for _, a := range t.appeals {
			if inbox := l.header.Inbox; !a.held && !a.tried[inbox] && a.least.compare(tip) <= 0 && tip.compare(a.most) <= 0 {
				a.tried[inbox] = true
				a.held = a.isTrueOf(a.orderOn(l, batches))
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

// orderOn runs the batches that a fork lacks, as far as the end of the call. The same requests bracket the call as in the final order.
func (a *appeal) orderOn(fork *ledger, batches []*protocol.Batch) order {
	o := order{ledger: fork.clone(), to: math.MaxUint64}
	find := func(final protocol.Position) *receipt {
		if final >= protocol.Position(len(a.final.receipts)) {
			return nil
		}
		wanted := a.final.receipts[final]
		runs := o.receiptsOf(wanted.id)
		if i := slices.Index(a.final.receiptsOf(wanted.id), wanted); i < len(runs) {
			return runs[i]
		}
		return nil
	}
	for _, batch := range batches {
		if batch.Parent.Number >= fork.header.Inbox.Batch.Number && find(a.final.to) == nil {
			o.runBatch(batch)
		}
	}
	if last := find(a.final.to); last != nil {
		o.to = last.position
	}
	o.from = a.final.from
	if first := find(a.final.from - 1); first != nil {
		o.from = first.position + 1
	}
	return o
}
