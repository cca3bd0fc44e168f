//go:build linux

package main

import (
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

var agencyCorruptions = []corruption{
	{name: "a flawed code opened a gate", breaks: onlyTheFareOpens, corrupt: changeScans("flawed", openAtRisk)},
	{name: "a flawed code was charged", breaks: onlyTheFareOpens, corrupt: changeScans("commute", func(s *Scan) {
		s.Flaw = protocol.BadSignature
		shut(s)
	})},
	{name: "a ticket opened its gate again", breaks: ticketOpensOnce, corrupt: changeScans("again", openAtRisk)},
	{name: "another try opened the gate again", breaks: ticketOpensOnce, corrupt: changeScans("another try", openAtRisk)},
	{name: "a ticket was confirmed at two gates", breaks: ticketOpensOnce, corrupt: changeScans("two gates", func(s *Scan) {
		openAtRisk(s)
		s.AtRisk = false
	})},
	{name: "an honest rider was kept out", breaks: honestRiderPasses, corrupt: changeScans("commute", shut)},
	{name: "a rider with no money rode at risk", breaks: riskIsBounded, corrupt: changeScans("broke", openAtRisk)},
	{name: "a rider with no pass rode at risk", breaks: riskIsBounded, corrupt: changeScans("no pass", openAtRisk)},
	{name: "a key rode beyond its limit", breaks: riskIsBounded, corrupt: changeScans("greedy", openAtRisk)},
	{name: "a ride was never charged", breaks: noHonestFareIsLost, corrupt: changeScans("commute", func(s *Scan) { s.ID[31]++ })},
	{name: "a gate said nothing", breaks: eachScanIsAnswered, corrupt: changeScans("commute", func(s *Scan) { s.Answered = false })},
	{name: "a refused tap was booked as paid", breaks: booksAreTrue, corrupt: changeRow("refused", func(b *Books, i int) {
		paid := slices.IndexFunc(b.Rows, func(row BookRow) bool { return row.Outcome == "paid" && row.ID != b.Rows[i].ID })
		b.Rows[i].Outcome, b.Rows[paid].Outcome = b.Rows[paid].Outcome, b.Rows[i].Outcome
	})},
	{name: "a fare was booked as paid before it was final", breaks: booksAreTrue, corrupt: func(r *Record) bool {
		early := r.Agency.Books[len(r.Agency.Books)-1]
		early.Span = r.Agency.Scans[0].Span
		r.Agency.Books = slices.Insert(r.Agency.Books, 0, early)
		return true
	}},
	{name: "a tap was booked twice", breaks: booksAreTrue, corrupt: changeRow("refused", func(b *Books, i int) {
		b.Rows = append(b.Rows, b.Rows[i])
		b.Totals.Taps++
		b.Totals.Refused++
	})},
	{name: "the totals had a cent too many", breaks: booksAreTrue, corrupt: changeRow("paid", func(b *Books, _ int) { b.Totals.Paid.Amount++ })},
	{name: "a tap never reached the books", breaks: journalsReachTheBooks, corrupt: changeRow("refused", func(b *Books, i int) { b.Rows = slices.Delete(b.Rows, i, i+1) })},
	{name: "a ride was booked as refunded", breaks: keptOutIsRefunded, corrupt: changeRow("paid", func(b *Books, i int) { b.Rows[i].Outcome = "refunded" })},
	{name: "the office paid what it did not owe", breaks: keptOutIsRefunded, corrupt: changeTap("fare", "", func(r *Record, t *Tap) {
		r.Agency.Office = r.Requests[t.Request].Request.From
	})},
	{name: "a payout paid a row twice", breaks: payoutPaysOnce, corrupt: paidTwice("payout")},
	{name: "a sale was refunded twice", breaks: refundedOnce, corrupt: paidTwice("refund")},
	{name: "a bill was paid on both layers", breaks: oneLayerPays, corrupt: paidTwice("bill")},
	{name: "a dry run paid", breaks: payoutChecksFirst, corrupt: changeErrand("payout", func(e *Errand) { e.Kind = "idle payout" })},
	{name: "a payout left a row out", breaks: payoutPaysAll, corrupt: changeErrand("payout", func(e *Errand) { e.Dues[0].Amount++ })},
	{name: "a refund paid another amount", breaks: refundedOnce, corrupt: changeErrand("refund", func(e *Errand) { e.Dues[0].Amount++ })},
	{name: "a sale that was lost was refunded", breaks: refundedOnce, corrupt: changeErrand("refund", func(e *Errand) { e.Sale[0]++ })},
}

var pruningCorruptions = []corruption{
	{name: "an archive lacked a block", breaks: prunedBlocksAreKept, corrupt: func(r *Record) bool {
		r.Copies[0] = r.Copies[0][:len(r.Copies[0])/2]
		return true
	}},
	{name: "a base node pruned a new receipt", breaks: prunedBlocksAreKept, corrupt: sayPruned("receipt", "base:0", slices.All)},
	{name: "a base node pruned a header", breaks: prunedBlocksAreKept, corrupt: sayPruned("header", "base:0", slices.Backward)},
	{name: "a follower pruned a new history", breaks: prunedFollowerIsTrue, corrupt: sayPruned("history", "follower:0", slices.All)},
	{name: "a follower pruned claims", breaks: prunedFollowerIsTrue, corrupt: sayPruned("claims", "follower:0", slices.Backward)},
	{name: "a follower with no --keep pruned", breaks: prunedFollowerIsTrue, corrupt: sayPruned("history", "follower:1", slices.Backward)},
	{name: "a follower denied what it had pruned", breaks: followerStatus, corrupt: func(r *Record) (found bool) {
		for i := range r.Reads {
			if read := &r.Reads[i]; read.Kind == "status" && read.Answer == string(protocol.Pruned) {
				read.Answer = "not on the chain"
				found = true
			}
		}
		return found
	}},
}

func openAtRisk(s *Scan) {
	s.Open = true
	s.AtRisk = true
	s.Code = ""
}

func shut(s *Scan) {
	s.Open = false
	s.AtRisk = false
	s.Code = protocol.BadSignature
}

// changeScans changes every scan of a story.
func changeScans(story string, change func(*Scan)) func(*Record) bool {
	return func(r *Record) (found bool) {
		for i := range r.Agency.Scans {
			if scan := &r.Agency.Scans[i]; scan.Story == story {
				change(scan)
				found = true
			}
		}
		return found
	}
}

// changeRow changes the last books, given the place of their first row with some outcome.
func changeRow(outcome string, change func(b *Books, row int)) func(*Record) bool {
	return func(r *Record) bool {
		books := &r.Agency.Books[len(r.Agency.Books)-1]
		i := slices.IndexFunc(books.Rows, func(row BookRow) bool { return row.Outcome == outcome })
		if i >= 0 {
			change(books, i)
		}
		return i >= 0
	}
}

func changeErrand(kind string, change func(*Errand)) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Errands, func(e *Errand) bool { return e.Kind == kind })
		if i >= 0 {
			change(r.Errands[i])
		}
		return i >= 0
	}
}

// paidTwice has an errand owe what a sweeper sent one vendor by a forced payment, and again by a transfer.
func paidTwice(kind string) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Commands, func(c Command) bool { return c.Name == "transfer" && c.Status == 0 })
		return i >= 0 && changeErrand(kind, func(e *Errand) {
			e.Payer = r.Commands[i].Key
			e.Dues = []Due{{r.Commands[i].Payee, 2_00}}
		})(r)
	}
}

// sayPruned replaces a node's first answer of some kind, in one order or the other.
func sayPruned(kind, node string, order func([]Read) iter.Seq2[int, Read]) func(*Record) bool {
	return func(r *Record) bool {
		for i, read := range order(r.Reads) {
			if read.Kind == kind && read.Node == node {
				r.Reads[i].Answer = string(protocol.Pruned)
				return true
			}
		}
		return false
	}
}
