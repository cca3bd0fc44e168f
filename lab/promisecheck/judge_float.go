//go:build linux

package main

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeGuarantee takes a confirmation. One that is final is called guaranteed whoever its payee is, since nothing can fail it.
func (t *tapCourt) judgeGuarantee(signed *Signed, tap *Tap) {
	if t.mayBeLost(tap) {
		return
	}
	story := t.tell(signed.ID)
	paid := t.final.payment(signed.ID)
	if !tap.Guaranteed {
		t.check(guaranteeIsKept, paid == nil || paid.mode != protocol.Covered, "it was posted as covered, and not called guaranteed", "%v", story)
		return
	}
	if !t.check(guaranteeIsKept, paid != nil, "its payee was not paid", "%v", story) || paid.height+protocol.FinalityDepth <= t.tips.ceiling(tap.End).Height {
		return
	}
	// After a loss of disks the sequencer keeps no guarantee of a batch that it never held, so only the runs since this answer count.
	runs := t.final.byID[signed.ID]
	if t.disksLost(Span{Start: signed.Made, End: tap.End}) {
		runs = []*receipt{paid}
	}
	for _, r := range runs {
		t.check(guaranteeIsKept, r.mode == protocol.Covered && r.paysPayee(), "some fork left it uncovered", "%v", story)
	}
}

// judgeFloat holds what the final chain did with the float to its terms. The replay has its balance, which promises 1 and 11 compare.
func (t *tapCourt) judgeFloat() {
	listed := map[protocol.Key]bool{}
	for _, key := range t.Guaranteed {
		listed[key] = true
	}
	asked := map[string]int{}
	for _, command := range t.Commands {
		asked[command.Name+command.Payee.String()]++
	}
	var guaranteed, covered, drawn int
	for _, r := range t.final.receipts {
		switch r.mode {
		case protocol.Covered:
			guaranteed++
			t.check(floatIsCapped, listed[r.request.To] && r.request.Amount <= capPerPayment, "a payment is covered against the terms", "%v to %v: %v", r.request.Amount, r.request.To, t.tell(r.id))
		case protocol.Draw:
			drawn++
			name := "draw " + r.request.Amount.String() + r.request.To.String()
			asked[name]--
			t.check(floatIsConserved, asked[name] >= 0, "a draw that nobody asked for", "%v to %v, at position %d", r.request.Amount, r.request.To, r.position)
		}
		if r.covered {
			covered++
			t.check(floatIsConserved, t.final.payment(r.id) == r, "the float paid for what had been paid", "%v", t.tell(r.id))
			t.judgeCoveredPayer(r)
		}
	}
	t.judgeSpenders()
	t.remark(guaranteeIsKept, "%d were posted as covered, and the float paid %d", guaranteed, covered)
	t.remark(floatIsConserved, "%d draws", drawn)
}

// judgeCoveredPayer requires that nobody refunds a payer what she never paid. If she also forced that order, she has paid.
func (t *tapCourt) judgeCoveredPayer(sale *receipt) {
	history := t.final.account(sale.request.From).history
	hasPaid := slices.ContainsFunc(history, func(r *receipt) bool { return r.failure == "" && purchaseOf(&r.request) == purchaseOf(&sale.request) })
	isRefunded := slices.ContainsFunc(history, func(r *receipt) bool {
		return r.failure == "" && r.request.Refund && r.request.To == sale.request.From && protocol.Nonce(r.request.Sale) == purchaseOf(&sale.request).order
	})
	t.check(coveredIsNotRefunded, hasPaid || !isRefunded, "its payer got a refund", "%v", t.tell(sale.id))
}

// judgeCoveredRefund takes a run of kestrel refund for a sale whose payer had left.
func (t *tapCourt) judgeCoveredRefund(command *Command, text lazy) {
	if sale := t.final.payment(command.ID); sale != nil && sale.covered {
		t.check(coveredIsNotRefunded, command.Status != 0, "kestrel refund ended well", "%v", text)
	}
}

func (t *tapCourt) judgeDraw(command *Command, amount string, text lazy) {
	drawn := 0
	for _, r := range t.final.account(command.Payee).history {
		if r.mode == protocol.Draw && r.failure == "" && r.amount.String() == amount {
			drawn++
		}
	}
	isLost := t.mayBeLost(&Tap{Span: command.Span})
	right := drawn <= 1 && (command.Status != 0 || drawn == 1 || isLost) && (command.Status != statusRefused && command.Status != statusTryAgain || drawn == 0)
	t.check(floatIsConserved, right, "the exit status of float take is false", "drawn %d times: %v", drawn, text)
}

// judgeSpenders allows a payer one cap for each period that her taps spanned, and one for a sequencer that was catching up.
func (t *tapCourt) judgeSpenders() {
	type spree struct {
		Span
		guaranteed protocol.Amount
	}
	sprees := map[protocol.Key]*spree{}
	for i := range t.Taps {
		tap := &t.Taps[i]
		signed := &t.Requests[tap.Request]
		if signed.Story != "spender" || !tap.Guaranteed {
			continue
		}
		s := sprees[signed.Request.From]
		if s == nil {
			s = &spree{Span: tap.Span}
			sprees[signed.Request.From] = s
		}
		s.Span = Span{Start: min(s.Start, tap.Start), End: max(s.End, tap.End)}
		s.guaranteed += signed.Request.Amount
	}
	for key, s := range sprees {
		periods := t.tips.ceiling(s.End).Height/capBlocks - t.tips.floor(s.Start).Height/capBlocks + 2
		t.check(floatIsCapped, s.guaranteed <= capPerPayer*protocol.Amount(periods), "a payer went past her cap", "%v: %v had %v guaranteed", s.Span, key, s.guaranteed)
	}
}

// judgeBatches requires that a batch has the same bytes on every fork, unless a change of key or a loss of disks came between.
func (c *court) judgeBatches() {
	type posting struct {
		id     protocol.Hash
		height protocol.Height
	}
	children := map[protocol.BatchRef]posting{}
	reposted := 0
	for _, block := range c.blocks {
		for _, tx := range block.Txs {
			if tx.Batch == nil {
				continue
			}
			other, isRepeat := children[tx.Batch.Parent]
			if !isRepeat {
				children[tx.Batch.Parent] = posting{id: tx.ID, height: block.Height}
				continue
			}
			reposted++
			right := other.id == tx.ID || c.maySealAgain(min(other.height, block.Height), max(other.height, block.Height))
			c.check(batchIsUnchanged, right, "it was sealed again, with no cause", "batch %d, in blocks %d and %d", tx.BatchRef().Number, other.height, block.Height)
		}
	}
	c.remark(batchIsUnchanged, "%d were posted again after a reorg", reposted)
}

// maySealAgain takes the heights at which two batches with one parent were posted. One may have waited for a deadline first.
func (c *court) maySealAgain(first, last protocol.Height) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool {
		isCause := f.DisksLost || slices.Contains([]string{"appoint", "new-key", "stolen-key", "upgrade"}, f.Name)
		return isCause && c.tips.floor(f.Start).Height <= last+protocol.MaxReorgDepth && first <= c.tips.ceiling(f.End).Height+c.params.Deadline
	})
}
