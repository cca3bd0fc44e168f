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
	if !slices.ContainsFunc(t.upsets, func(upset protocol.Height) bool { return upset+protocol.MaxReorgDepth >= a.least.Height }) {
		a.conclude(false) // with no fallback, every fork has one order
		return
	}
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
		var ahead *outlook
		for _, a := range t.appeals {
			if inbox := l.header.Inbox; !a.held && !a.tried[inbox] && a.least.compare(tip) <= 0 && tip.compare(a.most) <= 0 {
				a.tried[inbox] = true
				if ahead == nil {
					ahead = &outlook{ledger: l.clone(), unposted: batches[min(int(inbox.Batch.Number), len(batches)):]}
				}
				a.held = a.isTrueOf(ahead.during(a.final))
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

// outlook is a fork, with as many of the batches that it lacks as have been needed.
type outlook struct {
	*ledger
	unposted []*protocol.Batch
}

// during runs batches as far as the end of a call. The same requests bracket the call as in the final order.
func (o *outlook) during(final order) order {
	find := func(position protocol.Position) *receipt {
		if position >= protocol.Position(len(final.receipts)) {
			return nil
		}
		wanted := final.receipts[position]
		runs := o.receiptsOf(wanted.id)
		if i := slices.Index(final.receiptsOf(wanted.id), wanted); i < len(runs) {
			return runs[i]
		}
		return nil
	}
	for ; len(o.unposted) > 0 && find(final.to) == nil; o.unposted = o.unposted[1:] {
		o.runBatch(o.unposted[0])
	}
	call := order{ledger: o.ledger, from: final.from, to: math.MaxUint64}
	if first := find(final.from - 1); first != nil {
		call.from = first.position + 1
	}
	if last := find(final.to); last != nil {
		call.to = last.position
	}
	return call
}
